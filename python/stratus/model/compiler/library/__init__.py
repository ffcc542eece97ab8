"""Python's and NumPy's functions, written in the Python that models can use.

This code never runs in Python. It is compiled into a model as the user's own helpers are, so a test
of a type or of a fixed length costs nothing at run time, and a failure cites the user's line.
Each function is compared with the original in `tests/model/test_library.py`.
"""

from stratus.model.compiler.library import (
    builtins,
    containers,
    linear_algebra,
    maths,
    rearranging,
    reductions,
    sorting,
)

__all__ = [
    "builtins",
    "containers",
    "linear_algebra",
    "maths",
    "rearranging",
    "reductions",
    "sorting",
]
