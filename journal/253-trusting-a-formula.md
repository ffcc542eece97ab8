# 253. What makes a formula safe outside the sandbox

Status: current

**Problem.** Any user can send a module, and its [formulas](250-formulas.md) run in the node's own process. The first version
was not fuzzed, had never run on ARM, and was also what the reference used, so a mistake in it would have agreed with itself.

## The rules

| a module must not | what prevents it |
|---|---|
| take unbounded time or memory while it is lifted | every instruction, merge and byte burns fuel; recursion has a fixed depth; a program has at most 4,096 nodes |
| address the state or the totals | those addresses come only from the grid and from the position in the row, never from a formula |
| read other memory | a lookup reads the formula's own copy of the tables, with a bounds check. A function that stores into them is not lifted |
| choose machine code | opcodes come from a fixed table, constants are data, and each operand is asserted to be one of the program's columns |
| hold a core | a step reaches a safepoint at every column of observations and every plane |
| overflow a total | a bound from each axis's largest weight and the largest value is checked before each column is added |

A hand-written module can differ from its formulas, for example by keeping values between items. It has no defined result
in the sandbox either, so that is allowed. It must only not harm the node.

## What reading the first version found

- When a step moved to the sandbox half way, the digest and the record had the formula's first planes, but the cached cells had
  the sandbox's. A module that differs from its formulas could have made a node store records that fail their digest. The
  finished planes are now kept.
- The cache of fixed totals had no bound: 256 fields could take 1 KB for each cell of 4 bytes. It is now skipped if it would exceed
  twice the block's state. It is still not part of the node's memory account.
- Writes to the stack pointer were ignored, so a later read got the wrong value. It is now tracked. A recursive call is never
  lifted, so the compiler's check of the stack always runs in the sandbox.
- A gap in the halo was noticed only if an observation read it. Both paths now share one check.
- The key of the cache lacked the grid.

## The tests

- The reference always uses the sandbox, and so does the whole-grid side of `tests/divisions.rs`.
- Property tests compare AVX-512, AVX2 and plain Rust with the sandbox, on periodic grids and shards too. Another compares
  assembled code with the interpreter, on random formulas that spill registers.
- The usual random models read other cells and indices, so few of them have formulas. `python -m random_models --fast` writes models
  that do. Of the first 120, 77 took the fast path, and all agreed with the sandbox and with Python.
- `make fuzz` has a target `formulas`, which lifts and runs a module without compiling it. In four minutes it tried 855,000
  inputs and found nothing, while `module` tried 93,000.
- `make test-arm` runs the tests of the kernel, the codec and the grid under QEMU. If rustup has no ARM library, it unpacks
  Debian's compiler and library into `target/arm`. The tests passed there unchanged. Nothing has been timed on ARM.
