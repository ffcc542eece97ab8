# 13. Numba as a front end, in a process of its own

Status: replaced by 231

**Problem.** Resuming a simulation compares compiled models, so one model must always give the same
bytes. And Numba must hand over LLVM that has not been optimised for this machine's 64-bit pointers,
which takes settings that are global, in a process where the user may be using Numba too.

**Choice.** The client freezes the two functions' bytecode, and all that they refer to, into a
pickle. A fresh process compiles that with Numba's optimiser and loader switched off. The pickle's
hash names the result in a cache, so a second run never imports Numba. On a busy 32-core Xeon VM the
storm takes 1.4 s the first time and 1.5 ms after that, and its module has 2,568 bytes.

Three things would have made equal models differ, and are kept out of the module:

- **Line numbers and paths.** The module knows each place where it can fail by a number. The table
  of lines travels beside it and is left out of `Model`'s equality, so a new comment resumes.
- **Exceptions.** Numba embeds a pickle of each, with its location. Every `raise`, and every exit
  that an exception would take from the user's code, becomes a call to the host with such a number.
  That is also how a division by zero in a helper cites the helper's line, at no cost until it fails.
- **Symbol names**, which hold Numba's counters, are stripped.

**Arrays.** The first plan was to forbid allocation. But a median wants `np.median`, and a Kalman
update wants scratch space. Numba's runtime is a handful of functions, so `runtime.ll` gives it an
arena that is reset for each observation and cell. What needs Numba's C helpers (dicts, strings,
BLAS) is refused by name when it is still unresolved after optimising.

**The check on all this** is `reference(..., compiled=False)`, which runs the same functions in
Python and shares no code with the compiler or the host. It was written for debugging, and the tests
hold every specimen model to its bits.

**The cost** is a dependence on Numba's private interfaces, so its version is pinned, and the
patches to it are in `harness.py` and `__main__.py`. Bytecode differs between versions of Python, so a
model compiled under another one may count as a different model.
