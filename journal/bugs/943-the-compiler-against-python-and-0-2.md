# 943. The compiler against plain Python, and against 0.2

Status: current

Area: the compiler

All of this ran on a machine with a load of 120 to 200, after the fixes of journal 940 to 942.

## Random programs

| check | programs | result |
|---|---|---|
| four kinds of random program, ten minutes each, with the usual and with drawn limits of unrolling, twice | 15,000 | no wrong answer. Two gave an answer where NumPy raises an error, both `np.clip` of booleans, and were then fixed (journal 942). 16 passed the limit of 20 s |
| the same once more, after that fix | 11,600 | no wrong answer. Three gave an answer where NumPy raises a `TypeError`. They were then fixed (journal 945) |
| `make random-models`, on Python 3.11, 3.12 and 3.13 | 2,000 | 1,616 agreed, 202 were refused, and 182 failed in Python too |
| its second half, `--fast` | 2,000 | all agreed |

The random models have five templates with an inner loop, and each model is also compiled with drawn limits of unrolling.

## What 0.2 compiled to the right answer

2,758 programs, of which 98 were written to attack the newest fixes, ran under both compilers. 0.2 agreed with Python on 1,545. Now 13 of those are stopped:

| programs | why | journal |
|---|---|---|
| 5 | the sign of a NaN | 940 |
| 5 | a search in values that do not increase | 762 |
| 2 | `np.cbrt` of a float32 constant and `np.sinc(True)`, which nodes cannot compute in that type | 755 |
| 1 | an empty array whose type is in doubt | 756 |

For four of the 1,545, the client did not make 0.2's module again, so their scripts could not have resumed (journal 766). Later checks in `np.round` and
`np.quantile`, and the new `np.arange`, had reached that path too. They no longer do: `test_the_compiler_of_0_2_has_none_of_the_later_fixes` and the test before it.
The fourth, a long random function, has a loop that is no longer unrolled. It needs `cluster.open`, as docs/upgrades.md says.

A simulation that 0.2 began, with a tiny source and `copysign` of a NaN, was resumed by its script and had the bits of 0.2's reference.

## The tests fail on 0.2

Each of the compiler's 13 bugs has an entry, from journal 750 to 762. With the Python package and the node of 0.2, tests that each entry names fail:

| journal | 750 | 751 | 752 | 753 | 754 | 755 | 756 | 757 | 758 | 759 | 760 | 761 | 762 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| failing cases | 3 | 3 | 6 | 8 | 5 | 22 | 22 | 4 | 3 | 5 | 1 | 5 | 50 |
