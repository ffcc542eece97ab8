# 5738. The compiler picks other special methods than Python, for subclasses and namedtuples

Status: current

Area: the compiler

**Who found it.** An outside test of the clients.

- Harm: wrong answer (rare code). Promise: P64. The cross-check misses it if the line first runs in a later iteration.
- How: 1. A `NamedTuple` with only `__lt__`: `a > b` and `max` use the reflected `__lt__`, where Python uses `tuple.__gt__`. With only `__eq__`, `!=` negates it, where Python uses `tuple.__ne__`.
  2. `Base + Sub`, where `Sub` overrides `__radd__`: Python tries that first, and compiled code calls `Base.__add__`.
  In the reference only: `sum` of a constant list subclass calls its `__getitem__`; `>` under `functools.total_ordering` differs for a tie between unequal values.
- Cause: python/stratus/model/compiler/operators.py:173 gives a subclass precedence only for comparisons, and line 174 (`only_own`) skips the left operand's inherited method.

**Fix.** The compiler follows Python's order: a subclass's own reflected method, then the left operand's, inherited or not.

**Test.** `test_an_operator_calls_the_method_that_python_calls`.
