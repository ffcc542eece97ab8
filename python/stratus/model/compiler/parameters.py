"""Parameters that are floats are read from a table in the module, and are no part of its code.

The module is compiled with a placeholder for that table, which `fill` replaces. So a new value
needs no new compilation, here or on the nodes. The fast path reads tables as constants.
"""

import hashlib
import struct
from typing import Any

import numpy as np

from stratus.model.compiler.ir import F64, Builder
from stratus.model.compiler.values import number_type, typed

#: The table starts with these bytes, by which it is found in the compiled module.
MARK = hashlib.sha256(b"parameters").digest()[:16]


def floats(parameters: Any) -> dict[str, float]:
    """The parameters that go in the table. Any other may decide the shape of the code."""
    return {k: v for k, v in vars(parameters).items() if type(v) in (float, np.float64)}


def load(builder: Builder, values: dict[str, float], name: str) -> Any:
    """The parameter `name`, as a value that is known only at run time."""
    table = builder.table(MARK + bytes(8 * len(values)))
    loaded = table.load(F64, len(MARK) + 8 * list(values).index(name))
    return typed(loaded, number_type(values[name]))  # type: ignore[arg-type]


def fill(module: bytes, values: dict[str, float]) -> bytes:
    """The module, with the parameters' values in place of the placeholder."""
    packed = struct.pack(f"<{len(values)}d", *values.values())
    return module.replace(MARK + bytes(len(packed)), MARK + packed)
