"""The inputs of a run in one process, checked and packed as a cluster would."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from numbers import Real
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xarray as xr

from stratus.client import batches as tables
from stratus.client.definition import checked, stated_shape
from stratus.client.initial import Initial, InitialLike
from stratus.client.state import as_coordinates
from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.model.definition import Model
from stratus.model.resolved import ROW_BITS, record_dtype

#: How far rounding to the model's type may move a position, in cells. Nodes have the same limit.
MAX_POSITION_ERROR = 1 / 16


@dataclass(frozen=True)
class Problem:
    """A model, its grid, its initial cells, and its batches as (first iteration, rows)."""

    model: Model
    grid: Grid
    cells: np.ndarray
    batches: list[tuple[int, np.ndarray]]
    #: Whether the grid has coordinates. If not, the result has none, as on a cluster.
    placed: bool

    @staticmethod
    def gather(
        model: Model,
        initial: InitialLike,
        batches: Iterable[tuple[int, Any]],
        shape: Sequence[int] | None,
        periodic: bool | Sequence[bool] | None,
        grid: Grid | None,
    ) -> "Problem":
        source = Initial(initial, checked(model), grid, stated_shape(grid, shape))
        grid = source.grid or Grid(source.shape)
        grid = grid.replace(periodic=source.periodic if periodic is None else periodic)
        cells = source.all_cells()
        packed: list[tuple[int, np.ndarray]] = []
        for sequence, batch in enumerate(batches):
            is_pair = isinstance(batch, tuple | list) and len(batch) == 2
            if not (is_pair and isinstance(batch[0], Real) and 1 <= int(batch[0]) == batch[0]):
                raise InvalidError("Give each batch as (first_iteration, table), counting from 1.")
            packed.append((int(batch[0]), _rows(model, grid, sequence, batch[1])))
        return Problem(model, grid, cells, packed, placed=source.grid is not None)

    def dataset(self, cells: np.ndarray, iteration: int, statistics: list[list[int]]) -> xr.Dataset:
        """The result as a Dataset. `statistics` has each iteration's sums, in quanta."""
        axes, model = AXES[-cells.ndim :], self.model
        fields = {
            name: (axes, cells[name].copy(), model.attributes.get(name)) for name in model.state
        }
        totals = {
            name: [float(row[column]) * float(fold.quantum) for row in statistics]
            for column, (name, fold) in enumerate(model.statistics.items())
        }
        sizes = dict(zip(axes, cells.shape, strict=True))
        coordinates = as_coordinates(self.grid.to_metadata(), sizes) if self.placed else {}
        return xr.Dataset(fields, coordinates, {"iteration": iteration, "statistics": totals})


def _rows(model: Model, grid: Grid, sequence: int, observations: Any) -> np.ndarray:
    body = tables.joined(tables.encode(observations, model.observation, grid))
    is_parquet = body[:4] == b"PAR1"
    try:
        if is_parquet:
            table = pq.read_table(pa.BufferReader(body), page_checksum_verification=True)
        else:
            table = pa.ipc.open_stream(body).read_all()
    except (OSError, pa.ArrowException) as error:
        raise InvalidError(f"Batch {sequence} is damaged: {error}") from error
    rows = np.zeros(table.num_rows, record_dtype({"_origin": "u8"} | model.observation))
    rows["_origin"] = (sequence << ROW_BITS) + np.arange(len(rows))

    def require(good: np.ndarray, column: str, complaint: str) -> None:
        if not good.all():
            raise InvalidError(
                f"In row {good.argmin()} of batch {sequence}, `{column}` {complaint}."
            )

    for name, dtype in model.observation.items():
        if name not in table.column_names:
            if name in AXES[: -len(grid.shape)]:
                continue
            raise InvalidError(f"Batch {sequence} has no column `{name}`.")
        if table.column_names.count(name) > 1:
            raise InvalidError(f"Batch {sequence} has two columns named `{name}`.")
        values = table[name].to_numpy()
        if values.dtype.kind not in ("iuf" if dtype.startswith("f") else "iu"):
            raise InvalidError(f"`{name}` in batch {sequence} is {values.dtype}, not {dtype}.")
        with np.errstate(over="ignore"):
            rows[name] = values
        fits = np.isfinite(rows[name]) if dtype.startswith("f") else rows[name] == values
        require(fits, name, f"is missing, not finite or beyond {dtype}")
        if name in AXES:
            precise = np.abs(rows[name].astype("f8") - values) <= MAX_POSITION_ERROR
            require(precise, name, f'is too far out for {dtype}; declare it "f8" in the model')
    missing = 3 - len(grid.shape)
    ends = [n if wraps else n - 1 for n, wraps in zip(grid.shape, grid.periodic, strict=True)]
    for axis, end in zip(AXES, [0] * missing + ends, strict=True):
        require((rows[axis] >= 0) & (rows[axis] <= np.float64(end)), axis, "is off the grid")
    return rows
