"""The files of an export, which is a Zarr v3 store with consolidated metadata.

Zarr's own writes all pass through one thread, which copies each chunk several times, and takes
milliseconds for each document. So it makes only the coordinates, which xarray has to encode.
"""

import json
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr

from stratus import buffers
from stratus.boxes import Box, tiles

#: What a reader gets for a lost chunk of integers. It fits 32 bits, and is no usual marker.
LOST_INTEGER = -2_147_461_723
#: Higher levels of Zstandard find little more in floating-point numbers.
LEVEL = 1
_DOCUMENT = "zarr.json"


@dataclass(frozen=True)
class ExportedField:
    """The array of one field."""

    name: str
    shape: tuple[int, ...]
    dtype: np.dtype
    chunks: tuple[int, ...]
    may_be_missing: bool

    @property
    def lost_value(self) -> float:
        """What any reader gets for a chunk that an export has lost. No state can hold it."""
        if self.dtype.kind != "f":
            return LOST_INTEGER
        return np.inf if self.may_be_missing else np.nan

    def boxes(self, count: int) -> list[Box]:
        """Boxes of `count` chunks. Every chunk is written, so one that is absent has been lost."""
        sides = list(self.chunks)
        sides[np.argmax(np.divide(self.shape, self.chunks))] *= count
        return tiles(tuple(slice(0, length) for length in self.shape), sides)

    def chunk(self, box: Box, values: np.ndarray) -> tuple[str, np.ndarray]:
        """The name of the file that has a box's values, and those in a chunk's full shape."""
        padded = values
        if values.shape != self.chunks:
            padded = buffers.empty(self.chunks, self.dtype)
            padded[tuple(map(slice, values.shape))] = values
            for axis, length in enumerate(values.shape):
                padded.swapaxes(0, axis)[length:] = self.lost_value
        place = (str(side.start // length) for side, length in zip(box, self.chunks, strict=True))
        return "/".join([self.name, "c", *place]), padded

    def document(self, dataset: xr.Dataset) -> dict[str, Any]:
        """The array's metadata, with the labels that it has in the commit's Dataset."""
        variable, lost = dataset.variables[self.name], self.lost_value
        # No value is ever missing, and xarray cannot open an array with a number here.
        attributes = {key: value for key, value in variable.attrs.items() if key != "_FillValue"}
        if scalars := [str(name) for name in dataset.coords if name not in dataset.dims]:
            attributes["coordinates"] = " ".join(scalars)
        return {
            "zarr_format": 3,
            "node_type": "array",
            "shape": self.shape,
            "data_type": self.dtype.name,
            "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": self.chunks}},
            "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
            "fill_value": lost if np.isfinite(lost) else json.dumps(lost),
            "codecs": [
                {"name": "bytes", "configuration": {"endian": "little"}},
                # With a checksum, a flipped bit is an error for any reader.
                {"name": "zstd", "configuration": {"level": LEVEL, "checksum": True}},
            ],
            "attributes": attributes,
            "dimension_names": variable.dims,
        }


def documents(
    dataset: xr.Dataset, fields: Sequence[ExportedField], notes: Callable[[], Mapping[str, Any]]
) -> dict[str, bytes]:
    """All of the store's files but the chunks of the fields, by name. `notes` adds attributes."""
    store: dict[str, Any] = {}
    dataset.drop_vars(dataset.data_vars).to_zarr(store, zarr_format=3, consolidated=False)
    files = {name: file.to_bytes() for name, file in store.items()}
    files |= {f"{it.name}/{_DOCUMENT}": _encoded(it.document(dataset)) for it in fields}
    names = sorted(map(str, dataset.variables))
    arrays = {name: json.loads(files[f"{name}/{_DOCUMENT}"]) for name in names}
    root = json.loads(files[_DOCUMENT])
    root["attributes"].pop("coordinates", None)
    root["attributes"].update(notes())
    root["consolidated_metadata"] = {"kind": "inline", "must_understand": False, "metadata": arrays}
    return files | {_DOCUMENT: _encoded(root)}


def _encoded(document: dict[str, Any]) -> bytes:
    return json.dumps(document, indent=2).encode()
