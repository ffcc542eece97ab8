"""Vector fields, such as the members of an ensemble.

A vector's type is written as NumPy writes it, such as "(40,)f4". Nodes store the vector `u` as the
scalar fields `u[0]` to `u[39]`, so nothing between the client and the kernel treats it specially.
"""

import dataclasses
from collections.abc import Collection, Iterable, Mapping
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import numpy as np

#: The most values in a cell, an observation or a transition. Nodes have the same limit.
MAX_VALUES = 16384


def vector_type(dtype: str, size: int | None) -> str:
    """The type of a field of `size` members, or of a scalar if `size` is `None`."""
    return dtype if size is None else f"({size},){dtype}"


def size_of(declared: Any) -> int | None:
    """The number of members of a type or a fold. A scalar has none."""
    if isinstance(declared, str):
        return int(declared[1:-4]) if declared.startswith("(") else None
    return getattr(declared, "size", None)


def item_of(declared: Any) -> Any:
    """The type or the fold of one member."""
    if size_of(declared) is None:
        return declared
    return declared[-2:] if isinstance(declared, str) else dataclasses.replace(declared, size=None)


def numpy_type(declared: str) -> "np.dtype":
    """A field's type as nodes store it.

    NumPy would parse a vector's type with `ast`, which is not thread-safe in Python 3.11.
    """
    import numpy as np

    item, size = np.dtype(f"<{item_of(declared)}"), size_of(declared)
    return item if size is None else np.dtype((item, (size,)))


def member_names(name: str, declared: Any) -> list[str]:
    """The names under which nodes store a field."""
    size = size_of(declared)
    return [name] if size is None else [f"{name}[{number}]" for number in range(size)]


def flattened(fields: Mapping[str, Any]) -> dict[str, Any]:
    """Types or folds by name, with an entry for each member of a vector."""
    flat: dict[str, Any] = {}
    for name, declared in fields.items():
        flat |= dict.fromkeys(member_names(name, declared), item_of(declared))
    return flat


def described(fields: Mapping[str, str], missing: Collection[str]) -> list[dict[str, Any]]:
    """The scalar fields as a node describes them. Those of `missing` may be missing."""
    return [
        {"name": name, "dtype": dtype, "may_be_missing": name.partition("[")[0] in missing}
        for name, dtype in flattened(fields).items()
    ]


def declared_types(described: Iterable[Mapping[str, Any]]) -> dict[str, str]:
    """The types that a model declared, from the scalar fields that a node describes."""
    fields = {}
    for field in described:
        name, _, number = field["name"].partition("[")
        fields[name] = vector_type(field["dtype"], int(number[:-1]) + 1 if number else None)
    return fields


def member_dimensions(fields: Mapping[str, str]) -> dict[str, tuple[str, ...]]:
    """The dimensions that each field has in xarray, after those of the grid.

    Vectors of one size share a dimension, so that their members line up in arithmetic.
    `crates/http/src/metadata.rs` has the same rule.
    """
    sizes = {name: size_of(dtype) for name, dtype in fields.items()}
    is_one_size = len(set(sizes.values()) - {None}) == 1
    return {
        name: () if size is None else ("member" if is_one_size else f"member_{size}",)
        for name, size in sizes.items()
    }
