# 948. NumPy's joins took any iterable

Status: current

Area: the compiler

A random program found that `np.concatenate({n: x}.items())` gave an answer, where NumPy raises a `TypeError`. The compiler's `concatenate`, `stack`, `hstack` and `vstack` only looped over their argument.

They now fail at their line unless it is a list, a tuple, a range or an array. The module that resumes a simulation of 0.2 has no such check.

The tests are `joins_the_items_of_a_dict` and `stacks_a_generator` in `tests/model/test_corners.py`. Both fail without the fix.

The cost is that stacking a dict's keys, which NumPy allows, fails too. Write `list(...)`.
