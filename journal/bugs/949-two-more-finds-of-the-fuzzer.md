# 949. `np.heaviside` with a narrow integer, and no quantiles of booleans

Status: current

Area: the compiler

**How it showed.** Ten minutes of each mode of the fuzzer, with 16,700 programs, found one wrong answer and one missing error.
`np.heaviside(n, table[1]) * 0.1` with a table of `uint8` was 0.1, where NumPy computes in float16. `np.quantile` of booleans with an empty list of shares gave an answer, where NumPy raises `TypeError`.

**Cause.** An integer of Python's takes the type of the other argument, and only float32 was allowed for. NumPy takes an empty list for one of floats, and the compiler took its items' type.

**Fix.** The first is refused at its line, like other calls with narrow numbers. The second fails at its line.

**Test.** `takes_the_type_of_a_narrow_integer_argument` and `takes_an_empty_list_of_quantiles_of_booleans` in `tests/model/test_corners.py`.

**Cost.** Such a call of `np.heaviside` needs `float(...)`, also where its rounding made no difference. Journal 1104 attacks this fix.

**Open.** Ten more minutes of each mode, with 18,900 programs, found no wrong answer. Three mistaken calls gave an answer where Python raises an error.
[Journal 1100](1100-axes-indices-and-methods-that-python-rejects.md) fixes them.
