# 1104. Each fix of a wrong answer in the compiler and the sums, attacked

Status: current

Area: the compiler

Someone who wrote none of these fixes aimed new models at each, and compared them with plain Python and with 0.2.

| entry | the attack | the result |
|---|---|---|
| 750 | 60 triggers with inner loops, generators, growing lists, `break` and `continue`, each with a drawn limit of unrolling, on three nodes | held |
| 751 | six operators in place on tuples, and on merged, growing and nested lists | held |
| 752 | nine masked tables, through loops, merges, defaults and containers | broken, and fixed in journal 1103 |
| 753 | 19 calls and lookups with narrow types | held |
| 754 | six miscompiled models that fail in most trial cells | held: all were found, and 0.2 found one |
| 755 | 30 constants, compiled with and without AVX and FMA in NumPy, BLAS and the C library | held: no module differed, and three did in 0.2. It caused the bug of 752 above |
| 756 | five values that are booleans on some paths | held |
| 757 | seven iterators over what the loop changes | held |
| 758 | five classes that inherit or override access to fields | held |
| 759 | nine tests of type | broken, and fixed in journal 1103 |
| 760 | three recursions that pass closures on | held |
| 761, 946 | four models of views and copies, and those of journal 1101 | broken, and fixed in journal 1101 |
| 763 | five statistics beyond 2^53, with four quanta: compiled, in Python and on three nodes | held |
| 764, 947 | 21 small sums with few rows that emit | broken, and fixed in part in journal 1102 |
| 776, 948, 949 | about 150 calls of ranges, products, clips, joins, `heaviside` and quantiles, and NumPy's booleans as integers | held |

Three of the last calls differ from Python by exception 4 of docs/models.md, such as `np.heaviside(max(x, 0), table[1])` with a table of `uint8`.
Those that 0.2 had right and that now stop are of the kinds that journal 776, 948 and 949 name, and two more:
the quantiles of booleans at an empty array of integers, and `np.clip` of a float32 with a bound that is an integer on some paths. Neither was changed.

Of the models that compile, 153 also ran on three nodes, and gave Python's answer.

With the package and the node of 0.2, `test_a_large_statistic_is_the_float_that_a_cluster_reports` fails, and so do the 15 cases of
`test_a_lost_source_is_refused_and_the_quantum_that_is_named_keeps_it`. Journal 943 has the same for 750 to 762.

On Python 3.12 and 3.13, `looks_up_what_is_an_array_on_one_path` failed. Those versions copy a short `return` into each branch, so nothing was merged, and the
model stopped with another message. Its `return` is now longer. It expects the same message, and `tests/model/test_corners.py` passes on all three versions.
