"""An open NetCDF file and a Dataset, read in the same way."""

import contextlib
import copy
import os
from collections.abc import Iterator, Mapping
from typing import Any, Self

import numpy as np

from stratus.decoding import CODING, PACKING, decoded
from stratus.errors import InvalidError
from stratus.folder import local_path
from stratus.netcdf import open_netcdf, require_whole_source

#: The attributes of a state on a mesh: a hash of its centres, and the radius of its sphere.
PLACES_ATTRIBUTE, RADIUS_ATTRIBUTE = "stratus_mesh", "sphere_radius"


class Contents:
    """An open NetCDF file or a Dataset."""

    def __init__(self, source: Any) -> None:
        self._variables, self._is_file = source.variables, hasattr(source, "ncattrs")
        self.attributes = self._attributes_of(source)
        sizes = {k: len(v) for k, v in source.dimensions.items()} if self._is_file else source.sizes
        self.sizes: dict[str, int] = dict(sizes)
        self._fixed: dict[str, int] = {}

    def at(self, positions: Mapping[str, int]) -> Self:
        """The same at one position along some dimensions."""
        part = copy.copy(self)
        part._fixed, part.sizes = (
            {**self._fixed, **positions},
            self.sizes | dict.fromkeys(positions, 1),
        )
        return part

    def __contains__(self, name: str) -> bool:
        return name in self._variables

    def __iter__(self) -> Iterator[str]:
        return iter(self._variables)

    def attributes_of(self, name: str) -> dict[str, Any]:
        return self._attributes_of(self._variables[name])

    def _attributes_of(self, owner: Any) -> dict[str, Any]:
        return {it: owner.getncattr(it) for it in owner.ncattrs()} if self._is_file else owner.attrs

    def dimensions(self, name: str) -> list[str]:
        """A variable's dimensions, without those of length 1, such as its time."""
        return [it for it in self._all_dimensions(name) if self.sizes[it] != 1]

    def _all_dimensions(self, name: str) -> tuple[str, ...]:
        variable = self._variables[name]
        return variable.dimensions if self._is_file else variable.dims

    def scalars_of(self, name: str) -> list[str]:
        """The coordinates of a file's variable that have a single value."""
        named = [
            *self._all_dimensions(name),
            *self.attributes_of(name).get("coordinates", "").split(),
        ]
        return [
            it for it in named if it in self and self.is_numeric(it) and not self.dimensions(it)
        ]

    def is_numeric(self, name: str) -> bool:
        return getattr(self._variables[name].dtype, "kind", "") in ("i", "u", "f")

    def holds_fractions(self, name: str) -> bool:
        is_packed = not self.attributes_of(name).keys().isdisjoint(PACKING[:2])
        return getattr(self._variables[name].dtype, "kind", "") == "f" or is_packed

    def label(self, name: str, values: Any = None) -> Any:
        """A variable of one dimension or none as a DataArray, or other `values` with its labels."""
        import xarray as xr

        stated = {k: it for k, it in self.attributes_of(name).items() if k not in CODING}
        return xr.DataArray(
            self.values(name) if values is None else values, name=name, attrs=stated
        )

    def values(self, name: str, last: str | None = None) -> np.ndarray:
        """A variable as float64, with NaN where it is missing. The dimension `last` is last."""
        if name not in self:
            raise ValueError(f"it has no variable {name}")
        variable = self._variables[name]
        key = tuple(self._fixed.get(it, slice(None)) for it in self._all_dimensions(name))
        values = variable[key or ...] if self._is_file else decoded(name, variable[key])
        values = np.ma.filled(values.astype("f8", copy=False), np.nan).squeeze()
        return (
            values if last is None else np.moveaxis(values, self.dimensions(name).index(last), -1)
        )


@contextlib.contextmanager
def opened(source: Any, called: str = "The Dataset") -> Iterator[Contents]:
    """A path or a Dataset. Any error about it names it."""
    is_path = isinstance(source, str | os.PathLike)
    if not (is_path or hasattr(source, "data_vars")):
        raise InvalidError(f"A mesh is read from paths or Datasets, and not from {source!r:.60}.")
    try:
        if not is_path:
            require_whole_source(source)
            yield Contents(source)
        elif "://" in os.fspath(source) or local_path(source).is_dir():
            from stratus.client.stores import open_store

            yield Contents(open_store(source))
        else:
            with open_netcdf(local_path(source)) as file:
                yield Contents(file)
    except (OSError, RuntimeError, ValueError) as error:
        name = source if is_path else called
        raise InvalidError(f"{name}: {str(error).rstrip('.')}.") from error
