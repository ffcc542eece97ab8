# 1421. Exact sums replace the gauges

Status: current

## The problem

`Sum()` rounded to 2^-24, and a smaller source was lost. Gauges and probes (journals 765, 941, 1302 and 1312) tried to tell a lost
source from a converged misfit. Four cases stayed open: two lost values in silence, and two stopped a sound run. They could not be
closed, because a field at its floor and a lost rate have the same history until the field leaves its floor.

## The rule

`Sum()` is exact ([journal 381](381-exact-sums.md)), and a stated quantum rounds as it says. Nothing is left to detect, so
the gauges, the probes, the compiler's tracing of sources and the client's sampling are deleted. The four cases now equal
`math.fsum` (`tests/model/test_small_sums.py`).

## What it costs

An exact transition took 7 ns against 2.3 ns in journal 381, and has no fast path. A stated quantum keeps the old speed.

A stored simulation keeps its quantum. Letting a bare `Sum()` resume it would be kinder, but the script would then promise exact sums
while the run rounds, with no gauge left to notice. So the resume is refused, and the error names the quantum to write.
