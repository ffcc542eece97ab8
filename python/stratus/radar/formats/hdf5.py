"""What ODIM and GAMIC share: numbered groups, with their metadata in attributes."""

import io
import re
from typing import Any

import numpy as np


def opened(content: bytes) -> Any:
    import h5py

    return h5py.File(io.BytesIO(content))


def numbered(group: Any, prefix: str) -> dict[int, Any]:
    """The members that are named like `dataset1`, in the order of their numbers."""
    names = {int(it[len(prefix) :]): it for it in group if re.fullmatch(rf"{prefix}\d+", it)}
    return {number: group[names[number]] for number in sorted(names)}


def attributes(name: str, *groups: Any) -> dict[str, Any]:
    """The attributes of each group's member `name`. A later group overrides an earlier one."""
    levels = [own_attributes(group[name]) for group in groups if name in group]
    return {key: value for level in levels for key, value in level.items()}


def own_attributes(member: Any) -> dict[str, Any]:
    return {key: _plain(value) for key, value in member.attrs.items()}


def _plain(value: Any) -> Any:
    """Some writers store each value as an array of one."""
    value = np.asarray(value).item() if np.size(value) == 1 else value
    return value.decode("latin-1") if isinstance(value, bytes) else value
