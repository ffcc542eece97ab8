# 1300. The generator of random models took a refused line for an ordinary one

Status: current

Area: the compiler

**How it showed.** `make random-models` failed on seed 155727700. The compiler refused `round(2.675 + n, 2)`, where `n` was an integer plus `a > 0.25 and k % 3 == 1`.

**Cause.** `a` was NumPy's number, so `n` was NumPy's on one path and Python's on the other. The two round to digits differently. docs/models.md lists that call as refused,
0.2.0 refuses it too, and the generator has it among its doubtful statements ("digits of either kind"). Its ordinary statement "round to digits" could write the same call by chance.

**Fix.** That statement takes `int(n)`, and rounds once in Python's way and once in NumPy's. So both are now compared in every such model. It draws the same numbers, so no other line of any seed changes.

**Test.** `python -m random_models --models 1 --from 155727700`.

**Cost.** None. The compiler is unchanged.
