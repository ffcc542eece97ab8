# 231. A front end of our own, in place of Numba

Status: current, and extended by 1421

**Problem.** Of 34 small models written as a scientist would write them, 12 compiled
(`tests/model/natural_models.py`). The compiler replaced 23 of Numba's internals and pinned its version,
and four new differences from Python had just been found: in Numba's `del`, in its inliner, in its
handling of Python 3.12's comprehensions, and in the freezing of classes for the compiler's process.
Each fix was one more patch or one more refusal.

**Options.**

1. *More patches, and a warm process.* Generators, `np.clip` of a number and lists as constants each
   need work inside Numba's passes. Not built beyond the four fixes.
2. *A front end on Python's `ast`.* It needs source. `inspect.getsource` finds none for `exec` or
   standard input on Python 3.11, 3.12 or 3.13, and for `python -c` and the prompt only on 3.13. That is 2
   of 12 cases. A file that was edited after its import would also compile to other code than Python
   runs. So it would need a second front end, for bytecode. Not built.
3. *An abstract interpreter of bytecode.* Chosen. Python's own compiler has already reduced `match`,
   comprehensions, chained comparisons and `for ... else` to jumps. The three versions differ in about
   20 instructions of a few lines each.

**Result.** On one core of a busy 32-core Xeon VM:

| | Numba | own front end |
|---|---|---|
| natural models that compile | 12 | 32 |
| first compilation of the storm in a process, s | 2.9 | 0.36 |
| median natural model in a running process, s | 3.1 | 0.07 |
| slowest natural model, s | 11.8 | 0.32 |
| replaced internals of another project | 23 | 0 |
| lines of Python, formatted | 3,856 | 8,200 |
| the storm's module, bytes | 1,743 | 1,743 |
| storm, ns a transition in a block of 46³ | 0.50 | 0.52 |
| storm as a `nearby` loop | 0.89 | 0.90 |
| storm as three ranges | 0.89 | 0.88 |
| `bell` | 2.18 | 2.31 |
| `barnes` | 6.64 | 6.83 |

The speeds are each one's best run of `cargo run --release -p stratus-kernel --example speed -- NAME`.
The storm's runs overlap. `bell` was about 6% slower in every pair of runs; its inner loop has the same
arithmetic, and the cause was not found. All the storms still become formulas in the kernel. The cost
is the line count: 1,800 of those lines are Python's and NumPy's functions, which Numba used to supply.

**What makes it small enough.**

- *Constants are Python's own objects*, and Python itself folds operations on them. So enums, flags,
  properties and dicts need no freezing, and cannot be frozen wrongly. The compiler runs in the user's
  process, and the pickle, the subprocess and the cache of modules are gone.
- *Every call is inlined*, so no function needs a type. Only recursion makes a real function.
- *There are no iterators.* A generator is inlined with the loop's body at each `yield`. `sum`, `zip`
  and `np.median` are then plain Python, compiled like the user's helpers.
- *A merge is lazy.* Phis are made when a variable is read, so no liveness analysis is needed.
- *Guess, and roll back.* A loop is first compiled as if nothing changed, and a list as if its length
  were fixed. A wrong guess leaves a hint, and the enclosing call is compiled again.
- *A number's type says whether it is Python's or NumPy's.* Journal 100 refused float32 arithmetic,
  `True + True` and `round(x, 2)` because Numba could not tell. All three are now exact.

**Traps.**

- A list without memory stands for one execution of the code that made it. If a variable keeps it
  across a back edge, it would show the next iteration's items, so it must move to the heap.
- The first pass over a loop sees `previous = None` as a constant, and would refuse `previous + 1` behind
  a test that it cannot decide. So a misuse of `None` is always a failure at run time.
- The standard library was first recognised by module name. That refused a model in a file called
  `wave.py`, and every function from `exec`. It is recognised by its folder.

**The checks.** 600 expressions on 169 pairs of edge values each (`pytest -m soak tests/model`), the
specimens bit for bit, and random models on three versions of Python.
