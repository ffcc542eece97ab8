"""The inputs of a run in one process, checked and packed as a cluster would."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from numbers import Real
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import xarray as xr

from stratus.client import batches as tables
from stratus.client import diagnostics, kinds
from stratus.client.coordinates import periodic_label
from stratus.client.definition import field_attributes
from stratus.client.history import Ack
from stratus.client.initial import Initial, InitialLike
from stratus.client.iterations import first_iteration
from stratus.client.members import Labels
from stratus.client.mesh_state import along_cells
from stratus.client.sources import completed
from stratus.client.state import as_coordinates
from stratus.client.table_files import open_parquet
from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.mesh import mesh_of
from stratus.model import surfaces, vectors
from stratus.model.definition import Model
from stratus.model.rows import packed
from stratus.model.statistics import LARGEST, by_name
from stratus.time_axis import TimeAxis, is_time


@dataclass(frozen=True)
class Problem:
    """A model, its grid, its initial cells, and its inputs."""

    model: Model
    grid: Grid
    cells: np.ndarray
    #: Each batch's acknowledgment and rows.
    batches: list[tuple[Ack, np.ndarray]]
    #: Each assignment's iteration, the assigned fields of every cell, and any `member`.
    assignments: list[tuple[int, np.ndarray, int | None]]
    #: Whether the grid has coordinates. If not, the result has none, as on a cluster.
    placed: bool
    labels: Labels
    #: Each batch's sequence, and its number of rows with any that were dropped.
    sizes: list[tuple[int, int]] = field(default_factory=list)

    @staticmethod
    def gather(
        model: Model,
        initial: InitialLike,
        batches: Iterable[tuple[Any, ...]],
        assignments: Iterable[tuple[Any, ...]],
        invalid: str,
        shape: Sequence[int] | None,
        periodic: bool | Sequence[bool] | None,
        grid: Any,
        axis: TimeAxis | None,
    ) -> "Problem":
        tables.check_invalid(invalid)
        model, grid, source = completed(model, initial, grid, None, shape)
        if source is None:
            raise InvalidError("The reference needs an initial state.")
        grid = source.grid or Grid(source.shape)
        grid = grid.replace(periodic=source.periodic if periodic is None else periodic)
        cells = source.all_cells()
        problem = Problem(model, grid, cells, [], [], source.grid is not None, source.labels)
        given = [(_timing(it, number, invalid, axis), it[1]) for number, it in enumerate(batches)]
        assigned = [_assignment(it, axis) for it in assignments]
        described = vectors.described(model.observation, model.missing_observation)
        attributes = {
            it: source.attributes(it) | model.attributes.get(it, {}) for it in model.state
        }
        for (ack, on_invalid), values in sorted(given, key=lambda it: it[0][0].sequence):
            if ack.is_assignment:
                assigned += [] if ack.is_set_aside else [(ack, values, ack.member)]
                continue
            values = source.labels.aligned_table(values, vectors.flattened(model.observation))
            values = kinds.adapted(values, list(model.kinds), described, grid, attributes)
            table = _table(model, grid, ack.sequence, values)
            rows = packed(model, grid, ack.sequence, table, on_invalid)
            problem.sizes.append((ack.sequence, table.num_rows))
            if (reach := ack.reach) is not None:
                if mesh_of(grid):
                    raise InvalidError("On a mesh, a batch has no `reach`. Give the model `kinds`.")
                most = model.resolve(cells.ndim).emit[-cells.ndim :]
                # A fork's model may reach less far than a batch that its parent acknowledged.
                reach = tables.checked_reach(np.minimum(reach, most) if ack.id else reach, most)
            problem.batches.append((replace(ack, reach=reach), rows))
        for ack, values, member in sorted(assigned, key=lambda it: it[0].sequence):
            new = Initial.assigned(
                values,
                _description(model, source, grid),
                member,
                False,
                mesh_of(grid),
                lambda: grid.heights,
            )
            problem.assignments.append((ack.first_iteration, new.all_cells(), member))
        return problem

    def statistic_values(self, given: Mapping[str, float]) -> list[float]:
        """A value for each member of each statistic, from those that a user gave by name."""
        folds = self.model.statistics
        for name, value in given.items():
            shapes = [(), (folds[name].size,)] if name in folds else []
            if np.shape(value) not in shapes or np.asarray(value).dtype.kind not in "biuf":
                known = ", ".join(self.model.statistics) or "none"
                raise InvalidError(
                    f"`statistics` takes a number for each of the model's statistics ({known}), "
                    f"not {name}={value!r}."
                )
        values = [np.full(it.size or 1, given.get(name, 0), "f8") for name, it in folds.items()]
        return np.concatenate([[], *values]).clip(-LARGEST, LARGEST).tolist()

    def dataset(
        self,
        cells: np.ndarray,
        iteration: int,
        statistics: list[list[float]],
        diagnoses: np.ndarray,
    ) -> xr.Dataset:
        """The result as a Dataset. `statistics` has each iteration's sums."""
        axes, model = AXES[-cells.ndim :], self.model
        fields = {
            name: (axes + members, cells[name].copy(), model.attributes.get(name))
            for name, members in vectors.member_dimensions(model.state).items()
        }
        for name, (dimensions, values, stated) in fields.items():
            if surfaces.is_marked(stated, cells.shape):
                fields[name] = dimensions[1:], values[0].copy(), stated
        rows = [by_name(model.statistics, row) for row in statistics]
        totals = {name: [np.array(it[name]).tolist() for it in rows] for name in model.statistics}
        sizes = dict(zip(self.grid.axes, self.grid.shape, strict=True))
        coordinates = as_coordinates(self.grid.to_metadata(), sizes) if self.placed else {}
        coordinates["iteration"] = iteration
        coordinates |= self.labels.coordinates(model.state)
        attributes = {"iteration": iteration, "statistics": totals, "stratus_periodic": ""}
        attributes |= periodic_label(self.grid.shape, self.grid.periodic)
        if model.diagnostics:
            attributes["diagnostics"] = [
                diagnostics.of_batch(model.diagnostics, diagnoses, *size) for size in self.sizes
            ]
        dataset = xr.Dataset(fields, coordinates, attributes)
        return along_cells(dataset).load() if mesh_of(self.grid) else dataset


def _description(model: Model, source: Initial, grid: Grid) -> dict[str, Any]:
    """What a node would say of this simulation's state."""
    metadata = {
        "fields": field_attributes(model, source, grid),
        "coordinates": grid.to_metadata() if source.grid else {},
        "attributes": source.labels.attributes() | source.places,
    }
    state = {"state": vectors.described(model.state, model.missing_state)}
    return {"shape": grid.shape, "periodic": grid.periodic, "model": state, "metadata": metadata}


def _assignment(given: Any, axis: TimeAxis | None) -> tuple[Ack, Any, int | None]:
    """An assignment's acknowledgment, its fields, and its member if it has one."""
    if not isinstance(given, tuple | list) or len(given) not in (2, 3):
        raise InvalidError("An assignment is (iteration, fields), or (iteration, fields, member).")
    return _timing(given[:2], 0, "raise", axis)[0], given[1], given[2] if given[2:] else None


def _timing(batch: Any, position: int, invalid: str, axis: TimeAxis | None) -> tuple[Ack, str]:
    """The acknowledgment that a cluster gave or would give a batch, and its rule for bad rows."""
    first, _, *rest = batch if isinstance(batch, tuple | list) and len(batch) > 1 else (None, None)
    if isinstance(first, Ack) and not rest:
        return first, "drop" if first.dropped else invalid
    first = first_iteration(first, axis) if is_time(first) else first
    counts = [first, *(it for it in rest[:1] if it is not None)]
    if len(rest) > 2 or not all(
        isinstance(it, Real) and not it < 1 and it % 1 == 0 for it in counts
    ):
        raise InvalidError(
            "Give each batch as (first_iteration, table), counting from 1; as (first_iteration, "
            "table, lifetime, reach); or as (ack, table)."
        )
    numbers = [int(it) for it in counts]
    lifetime, reach = numbers[1] if numbers[1:] else None, rest[1] if rest[1:] else None
    return Ack("", position, numbers[0], 0, lifetime, reach=reach), invalid


def _table(model: Model, grid: Grid, sequence: int, observations: Any) -> pa.Table:
    fields = vectors.flattened(model.observation)
    body = tables.joined(tables.encode(observations, fields, grid))
    try:
        if body[:4] == b"PAR1":
            return open_parquet(Path(observations), body).read()
        return pa.ipc.open_stream(body).read_all()
    except (OSError, pa.ArrowException) as error:
        raise InvalidError(f"Batch {sequence} is damaged: {error}") from error
