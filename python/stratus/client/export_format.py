"""Writes the files of an export, which is a Zarr v3 store with consolidated metadata.

Zarr's own writes all pass through one thread, which copies each chunk several times, and takes
milliseconds for each document. So it makes only the coordinates, which xarray has to encode.
"""

import json
import operator
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from numcodecs import Zstd

from stratus import buffers
from stratus.bounded_map import bounded_map
from stratus.boxes import Box, scattered, tiles
from stratus.client import mesh_state
from stratus.client.exports import Written, write_durably
from stratus.client.fields import Declaration
from stratus.client.markers import LOST_INTEGER, NO_EXPORT
from stratus.client.state import State, reading_threads
from stratus.mesh.definition import stated_mesh
from stratus.model import surfaces
from stratus.progress import bar

#: Higher levels of Zstandard find little more in floating-point numbers.
LEVEL = 1
_DOCUMENT = "zarr.json"


@dataclass(frozen=True)
class ExportedField:
    """The array of one field."""

    name: str
    variable: xr.Variable
    may_be_missing: bool

    @property
    def chunks(self) -> tuple[int, ...]:
        """The shape of a chunk."""
        return tuple(self.variable.encoding["preferred_chunks"][it] for it in self.variable.dims)

    @property
    def lost_value(self) -> float:
        """What any reader gets for a chunk that an export has lost. No state can hold it."""
        if self.variable.dtype.kind != "f":
            return LOST_INTEGER
        return np.inf if self.may_be_missing else np.nan

    def boxes(self) -> list[Box]:
        """The box of each chunk. All are written, so one that is absent has been lost."""
        return tiles(tuple(slice(0, length) for length in self.variable.shape), self.chunks)

    def chunk(self, box: Box, values: np.ndarray) -> tuple[str, bytes]:
        """The name and the contents of the file that has a box's values."""
        padded = values
        if values.shape != self.chunks:
            padded = buffers.empty(self.chunks, values.dtype)
            padded[tuple(map(slice, values.shape))] = values
            for axis, length in enumerate(values.shape):
                padded.swapaxes(0, axis)[length:] = self.lost_value
        place = (str(side.start // length) for side, length in zip(box, self.chunks, strict=True))
        return "/".join([self.name, "c", *place]), Zstd(LEVEL, checksum=True).encode(padded)

    def document(self, further_attributes: dict[str, str]) -> dict[str, Any]:
        """The array's metadata."""
        variable, lost = self.variable, self.lost_value
        # No value is ever missing, and xarray cannot open an array with a number here.
        attributes = {key: value for key, value in variable.attrs.items() if key != "_FillValue"}
        return {
            "zarr_format": 3,
            "node_type": "array",
            "shape": variable.shape,
            "data_type": variable.dtype.name,
            "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": self.chunks}},
            "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
            "fill_value": lost if np.isfinite(lost) else json.dumps(lost),
            "codecs": [
                {"name": "bytes", "configuration": {"endian": "little"}},
                # With a checksum, a flipped bit is an error for any reader.
                {"name": "zstd", "configuration": {"level": LEVEL, "checksum": True}},
            ],
            "attributes": attributes | further_attributes,
            "dimension_names": variable.dims,
        }


def write(state: State, folder: Path, progress: bool | None) -> Written:
    """Writes and flushes the chunks of a commit's export, and makes its documents."""
    dataset, written = state.dataset(), Written({}, {})
    dataset.attrs.pop(NO_EXPORT, None)
    missing = Declaration.of(state.description).missing_state
    variables = dataset.data_vars.variables.items()
    fields = [ExportedField(str(name), it, name in missing) for name, it in variables]
    is_mesh = bool(stated_mesh(state.description))

    def copy(field: ExportedField, box: Box) -> int:
        if is_mesh or surfaces.MARK in field.variable.attrs:
            values = field.variable[box].values
        else:
            values = state.window(field.name, field.variable.dtype, box)
        name, content = field.chunk(box, values)
        written.chunks[name] = write_durably(folder, name, content)
        return values.nbytes

    def describe() -> int:
        written.documents.update(_documents(state, dataset, fields))
        return 0

    jobs = [partial(copy, field, box) for field in fields for box in scattered(field.boxes())]
    threads, total = 2 if is_mesh else reading_threads(), sum(it.variable.nbytes for it in fields)
    # The documents need the GIL, so they are made once the disk has chunks to write.
    jobs.insert(threads, partial(describe))
    state.prepare(total)
    with bar(progress, "export", total, "B", unit_scale=True) as shown:
        for done in bounded_map(operator.call, jobs, threads):
            shown.update(done)
    return written


def _documents(
    state: State, dataset: xr.Dataset, fields: Sequence[ExportedField]
) -> dict[str, bytes]:
    """All of the store's files but the chunks of the fields, by name."""
    labels, further = dataset.drop_vars(dataset.data_vars), dict[str, str]()
    if stated_mesh(state.description):
        labels, further = mesh_state.with_topology(labels, state), dict(mesh_state.ON_FACES)
    if scalars := [str(name) for name in dataset.coords if name not in dataset.dims]:
        further["coordinates"] = " ".join(scalars)
    store: dict[str, Any] = {}
    labels.to_zarr(store, zarr_format=3, consolidated=False)
    files = {name: file.to_bytes() for name, file in store.items()}
    files |= {f"{it.name}/{_DOCUMENT}": _encoded(it.document(further)) for it in fields}
    names = sorted([*map(str, labels.variables), *(it.name for it in fields)])
    arrays = {name: json.loads(files[f"{name}/{_DOCUMENT}"]) for name in names}
    root = json.loads(files[_DOCUMENT])
    root["attributes"].pop("coordinates", None)
    root["consolidated_metadata"] = {"kind": "inline", "must_understand": False, "metadata": arrays}
    return files | {_DOCUMENT: _encoded(root)}


def _encoded(document: dict[str, Any]) -> bytes:
    return json.dumps(document, indent=2).encode()
