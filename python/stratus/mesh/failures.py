"""Nodes name a cell by its slot. Users know it by its number on the mesh."""

import contextlib
import re
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from stratus.errors import ModelError
from stratus.mesh.definition import mesh_of

_SLOT = re.compile(r"(cell \((?:z=\d+, )?)y=(\d+), x=(\d+)\)")


@contextlib.contextmanager
def naming_cells(grid: Callable[[], Any]) -> Iterator[None]:
    """Rewords a `ModelError` for a mesh. `grid` is called only then, since it may read the mesh."""
    try:
        yield
    except ModelError as error:
        if error.args and _SLOT.search(message := str(error.args[0])) and (mesh := mesh_of(grid())):

            def named(slot: re.Match[str]) -> str:
                is_there = (mesh._layout.slots == (int(slot[2]), int(slot[3]))).all(axis=1)
                cells = np.flatnonzero(is_there)
                return f"{slot[1]}{mesh.dimension}={cells[0]})" if len(cells) else slot[0]

            error.args = (_SLOT.sub(named, message), *error.args[1:])
        raise
