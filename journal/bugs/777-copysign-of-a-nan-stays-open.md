# 777. `copysign` of a NaN stays open

Status: replaced by 940

Area: the compiler

## How it showed

`math.copysign(1, 0 * math.inf)` is 1 in a model. Python gives -1 on x86, and 1 on ARM. For `-math.nan` it gives -1 on both.

## The cause

The compiler takes every NaN as positive, because WebAssembly leaves the sign of a computed NaN to the processor.

## Why there is no fix

| rule | what it breaks |
|---|---|
| use the sign bit | the bits would depend on the machine |
| fail if the sign bit is set | whether a model fails would depend on the machine |
| fail for every NaN | models that pass a missing value through `copysign`, which now get Python's answer |

None of these was built. [Journal 940](940-copysign-of-a-nan-fails.md) builds a narrower form of the last.
