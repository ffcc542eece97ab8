# 40. One wheel, with a Rust program and a Python command

Status: current

**Problem.** Installing is what users of other systems complain of most, so Stratus is one wheel.
Maturin will put a Rust binary in a wheel, but not beside `[project.scripts]`, and the `stratus`
command has to be Python: it compiles models and reads radar files.

| option | why not, or why |
|---|---|
| the node as a Python extension module | every node would hold an interpreter, and there would be a wheel for each Python version |
| a Rust `stratus` that finds Python and executes it | it would have to guess which interpreter installed it |
| another build backend, with a hook that runs cargo | our own code for platform tags and editable installs |
| **a script in the wheel's `.data/scripts`** | the wheel format's own mechanism: installers rewrite `#!python` to their interpreter |

The wheel is `py3-none`, with both programs on the path. `make setup` installs that same wheel in
editable form, so the tests use the packaging that users get. `make` rebuilds it when any
Rust changes. Versions are pinned in `constraints.txt`, since a `uv.lock` also pins download addresses.

`stratus/__init__.py` imports each name when it is first used. `stratus --help` takes 0.2 s on a
busy 32-core Xeon VM, and a test keeps NumPy, Numba, Arrow and xarray out of it.

**What went wrong.** uv kept every rebuild in its cache, packed and unpacked, and the node with its
line tables is 231 MB. In an hour of work the cache reached 16 GB, and pruning gave back 11. Now only
the dependencies go through the cache.
