"""Interpolates what probes would record, from the cells around their positions."""

import itertools
from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray as xr

from stratus.client import probes
from stratus.client.members import Labels
from stratus.grid import Grid
from stratus.model import Model
from stratus.model.resolved import record_dtype
from stratus.time_axis import TimeAxis, with_times


class Watch:
    """The probes of one run. Each is given as a table, or as `(table, fields)`."""

    def __init__(self, given: Mapping[str, Any], model: Model, grid: Grid, labels: Labels) -> None:
        pairs = {name: it if isinstance(it, tuple) else (it, None) for name, it in given.items()}
        self._model, self._shape, self._labels = model, grid.shape, labels
        self._probes = {
            name: probes.define(table, fields, model.state, grid)
            for name, (table, fields) in pairs.items()
        }
        around = [self._corners(probe).reshape(-1) for probe in self._probes.values()]
        #: The cells that the probes need, by their positions in C order.
        self.cells = np.unique(np.concatenate([np.zeros(0, "i8"), *around]))
        #: The records of those cells in each iteration, which the run appends.
        self.samples = [np.zeros(0, record_dtype(model.state))]

    def attached(self, result: xr.Dataset, start: int, axis: TimeAxis | None) -> xr.Dataset:
        """The result of a run from `start`, with its time, and with the probes as an attribute."""
        iterations, model = range(start + 1, result.attrs["iteration"] + 1), self._model
        samples = np.concatenate(self.samples).reshape(len(iterations), len(self.cells))
        found = {}
        for name, probe in self._probes.items():
            around = samples[:, np.searchsorted(self.cells, self._corners(probe))]
            columns = [around[field] for field in probe["fields"]]
            columns = [it if it.ndim > around.ndim else it[..., None] for it in columns]
            values = np.concatenate(columns, axis=-1, dtype="f8")
            for fraction in (np.array(probe["positions"]) % 1).T[::-1, :, None]:
                lower, upper = values[:, 0::2], values[:, 1::2]
                values = np.where(fraction == 0, lower, lower + fraction * (upper - lower))
            values[np.isnan(values)] = np.nan
            found[name] = probes.dataset(
                probe, values, iterations, model.state, model.attributes, self._labels
            )
        result, found = with_times(result, axis), {k: with_times(v, axis) for k, v in found.items()}
        return result.assign_attrs(probes=found) if found else result

    def _corners(self, probe: Mapping[str, Any]) -> np.ndarray:
        """The cells around each position: by corner in C order, and then by position."""
        lowest = np.floor(probe["positions"]).astype("i8")
        steps = itertools.product((0, 1), repeat=len(self._shape))
        return np.array(
            [np.ravel_multi_index((lowest + it).T, self._shape, "wrap") for it in steps]
        )
