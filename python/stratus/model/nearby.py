"""`nearby`, as plain Python runs it. The compiler replaces it; see `compiler.nearby_loops`."""

from typing import Any

from stratus.model.overlay import Overlay


def nearby(obs: Any) -> list[Any]:
    """The cells of the grid within the model's reach of an observation's nearest cell, in C order.

    Each is `(k, j, i)`, `(j, i)` or `i`, as the grid has 3, 2 or 1 dimensions. Along a periodic
    axis they run past the edge, so that `i - obs.x` is still the distance. On a mesh, they are the
    cells within the reach in metres.
    """
    if isinstance(obs, Overlay):
        return list(obs._changes._nearby().__iter__())
    return [cell if len(cell) > 1 else cell[0] for cell in obs._surroundings.cells()]
