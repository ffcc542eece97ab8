"""Probes: fields that are interpolated at some positions, and recorded with every commit."""

import json
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus import errors
from stratus.client import batches, doubt, refusals
from stratus.client.members import Labels
from stratus.client.transport import Request, Transport, segment
from stratus.grid import Grid
from stratus.mesh import Mesh, mesh_of, rows
from stratus.mesh.layout import HIDDEN_STATE
from stratus.model import vectors
from stratus.time_axis import TimeAxis, with_times

if TYPE_CHECKING:
    import xarray as xr

POINT = "point"
#: Among the labels of a probe on a mesh: the weights of each point's three positions.
WEIGHTS = "_mesh_weights"
FIRST_HEADER = "stratus-first-iteration"


def define(
    table: Any, fields: Iterable[str] | None, types: Mapping[str, str], grid: Grid
) -> dict[str, Any]:
    """A probe as a node takes it. The table's other columns of numbers or text are its labels."""
    types = {name: it for name, it in types.items() if name not in HIDDEN_STATE}
    wanted = list(types if fields is None else [fields] if isinstance(fields, str) else fields)
    if not wanted or not types.keys() >= set(wanted):
        raise errors.InvalidError(f"A probe's fields must be among {list(types)}, unlike {wanted}.")
    positions, others = batches.positions(table, grid)
    if not (is_inside := grid.contains(dict(zip(grid.axes, positions.T, strict=True)))).all():
        row = is_inside.argmin()
        if mesh_of(grid):
            raise errors.InvalidError(f"Row {row} of the probe lies off the mesh or its levels.")
        raise errors.InvalidError(
            f"Row {row} of the probe lies off the grid: it is at {positions[row].tolist()} in "
            f"cells, and the grid's shape is {grid.shape}."
        )
    columns = {name: np.asarray(column) for name, column in others.items()}
    labels = {
        name: column.tolist() if column.dtype.kind in "biuf" else list(map(str, column))
        for name, column in columns.items()
        if column.shape == (len(positions),) and name not in (*types, POINT, "iteration", "time")
    }
    if mesh := mesh_of(grid):
        positions, labels[WEIGHTS] = _corners(mesh, others, positions[:, 0])
    in_order = [name for name in types if name in wanted]
    return {"positions": positions.tolist(), "fields": in_order, "attributes": json.dumps(labels)}


def _corners(mesh: Mesh, columns: Mapping[str, Any], z: np.ndarray) -> tuple[np.ndarray, Any]:
    """Nodes record the three corners of each position's triangle. These are they, with weights."""
    places = rows.Located.on(mesh, columns["latitude"], columns["longitude"])
    corners = mesh._layout.slots[places.corners].astype(float)
    if len(mesh.shape) == 2:
        level = columns.get("level" if mesh.vertical else "height")
        own = rows.corner_levels(mesh, places, level, z)[1].clip(0, mesh.shape[0] - 1)
        corners = np.concatenate([own[..., None], corners], axis=-1)
    return corners.reshape(3 * len(z), -1), places.weights.tolist()


def dataset(
    probe: Mapping[str, Any],
    readings: np.ndarray,
    iterations: Sequence[int],
    types: Mapping[str, str],
    attributes: Mapping[str, Any],
    member_labels: Labels,
) -> "xr.Dataset":
    """A probe's readings, which are in order of iteration, position and field, as a Dataset."""
    import xarray as xr

    positions, members = np.array(probe["positions"]), vectors.member_dimensions(types)
    sizes = [vectors.size_of(types[name]) or 1 for name in probe["fields"]]
    readings = readings.reshape(len(iterations), len(positions), sum(sizes))
    labels = json.loads(probe["attributes"]) if probe["attributes"].startswith("{") else {}
    if weights := labels.pop(WEIGHTS, None):
        first, shares = readings[:, ::3], np.array(weights)[..., None]
        others = [(readings[:, n::3] - first) * shares[:, n] for n in (1, 2)]
        readings = first + sum(np.where(shares[:, n], others[n - 1], 0) for n in (1, 2))
    else:
        labels |= dict(zip("xyz", positions.T[::-1], strict=False))
    fields = {}
    for name, values in zip(probe["fields"], np.split(readings, np.cumsum(sizes), 2), strict=False):
        own = {k: v for k, v in attributes.get(name, {}).items() if k != "grid_mapping"}
        values = values if members[name] else values[..., 0]
        fields[name] = (("iteration", POINT, *members[name]), values.copy(), own)
    coordinates = {name: (POINT, values) for name, values in labels.items()}
    used = {dimension for name in fields for dimension in members[name]}
    coordinates |= {k: (k, v) for k, v in member_labels.coordinates(types).items() if k in used}
    return xr.Dataset(fields, coordinates | {"iteration": np.array(iterations, "i8")})


class Probes(Mapping[str, "xr.Dataset"]):
    """A simulation's probes by name. Each lookup fetches all that the probe has recorded so far."""

    def __init__(self, transport: Transport, path: str, description: dict[str, Any]) -> None:
        self._transport, self._path, self._description = transport, path, description

    def __getitem__(self, name: str) -> "xr.Dataset":
        listed, committed = self._listed()
        if name not in listed:
            raise UnknownProbeError(f"There is no probe {name!r}. There are: {list(listed)}.")
        probe, types = listed[name], vectors.declared_types(self._description["model"]["state"])
        width = len(vectors.flattened({field: types[field] for field in probe["fields"]}))
        row_bytes, pages, iterations = 8 * width * len(probe["positions"]), [], list[int]()
        start, end = probe["first_iteration"], (committed or 0) + 1
        while start < end:
            route = f"probes/{segment(name)}/readings?from_iteration={start}&commits={end - start}"
            request = Request("GET", f"{self._path}/{route}", kind="probe")
            _, answer = self._transport.exchange(request)
            if answer.status != 200:
                raise refusals.error_of(answer)
            pages.append(answer)
            first = int(answer.headers.get(FIRST_HEADER, end))
            start = first + len(answer.body) // row_bytes
            iterations += range(first, start)
        values = np.frombuffer(b"".join(page.body for page in pages), "<f8")
        metadata = self._description["metadata"]
        attributes, labels = metadata.get("fields", {}), Labels.from_metadata(metadata)
        readings = dataset(probe, values, iterations, types, attributes, labels)
        if any(doubt.HEADER in page.headers for page in pages):
            status = self._transport.json("GET", self._path)
            readings.attrs |= doubt.doubt_attributes(status, iterations)
        return with_times(readings, TimeAxis.from_metadata(metadata))

    def __contains__(self, name: object) -> bool:
        return name in self._listed()[0]

    def __iter__(self) -> Iterator[str]:
        return iter(self._listed()[0])

    def __len__(self) -> int:
        return len(self._listed()[0])

    def __repr__(self) -> str:
        return f"<Probes {list(self)}>"

    def _listed(self) -> tuple[dict[str, Any], int | None]:
        answer = self._transport.json("GET", f"{self._path}/probes", kind="probes")
        return {probe["name"]: probe for probe in answer["probes"]}, answer["committed"]


class UnknownProbeError(errors.NotFoundError, KeyError):
    """A mapping must raise a `KeyError`."""

    __str__ = Exception.__str__
