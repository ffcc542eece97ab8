"""Products on a mesh. They are computed on a grid of its columns, and given along its cells.

Nodes hold a grid of slots. One process takes the cells as a single row. A sum over the cells is
exact, so both give the same bits.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np
import xarray as xr

from stratus.cached import cached_property
from stratus.errors import InvalidError
from stratus.mesh.contents import PLACES_ATTRIBUTE, RADIUS_ATTRIBUTE
from stratus.mesh.definition import METADATA_KEY
from stratus.mesh.layout import CELL_FIELD, HIDDEN_STATE
from stratus.placing.domain import Domain
from stratus.products import terms
from stratus.products.arrays import Array, NoDimensionError
from stratus.products.expression import Expression
from stratus.products.passes import Y, Z
from stratus.products.recipe import Finder, Recipe
from stratus.products.sources import Source
from stratus.products.terms import Term

_PLACES = ("latitude", "longitude")


@dataclass(frozen=True, kw_only=True)
class MeshSource(Source):
    """`dataset` has the dimensions y and x, and `cells` is the same along the mesh's cells."""

    cells: xr.Dataset
    #: Each cell's y and x.
    slots: np.ndarray

    @classmethod
    def in_one_row(cls, state: xr.Dataset) -> Self:
        """That of a Dataset along a mesh's cells."""
        (dimension,) = state["latitude"].dims
        fields = [name for name, it in state.items() if it.attrs.get("cf_role") is None]
        row = state[[it for it in fields if dimension in state[it].dims]].drop_vars(_PLACES)
        row = row.drop_vars([dimension], errors="ignore").rename({dimension: "x"}).expand_dims("y")
        slots = np.indices((1, row.sizes["x"])).reshape(2, -1).T
        dims = ("z", "y", "x")[0 if "z" in row.dims else 1 :]
        return cls(row, dims, [False] * len(dims), cells=state, slots=slots)

    @property
    def dimension(self) -> Any:
        """That of the cells."""
        return self.cells["latitude"].dims[0]

    def field(self, name: str) -> Array:
        if name in HIDDEN_STATE or name not in self.dataset.data_vars:
            known = ", ".join(str(it) for it in self.dataset.data_vars if it not in HIDDEN_STATE)
            raise InvalidError(f"The state has no field {name!r}. It has: {known}.")
        return super().field(name)

    def coordinate(self, dim: str) -> Array:
        if dim in ("y", "x", self.dimension):
            raise InvalidError('The coordinates of a mesh\'s cells are "latitude" and "longitude".')
        return self.given(self.cells[dim].variable) if dim in _PLACES else super().coordinate(dim)

    def given(self, values: Any) -> Array:
        """A plain array lies along the cells, or along the levels and the cells."""
        if not isinstance(values, xr.DataArray | xr.Variable):
            plain = np.ma.filled(values.astype("f8"), np.nan) if np.ma.isMA(values) else values
            dims = (*self.dims[:-2], self.dimension)
            if (ndim := np.ndim(plain)) > len(dims):
                raise InvalidError("Give an array that has members as a DataArray.")
            values = xr.Variable(dims[len(dims) - ndim :], plain)
        if {"y", "x"} & {*values.dims} or values.sizes.get(self.dimension) not in (
            None,
            len(self.slots),
        ):
            raise InvalidError(
                f"An array has the dimensions {dict(values.sizes)}, but the mesh has "
                f"{len(self.slots):,} cells along {self.dimension}."
            )
        values = self._placed(values) if isinstance(values, xr.DataArray) else values
        if self.dimension not in values.dims:
            return self._array(values)
        labels = getattr(values, "coords", {})
        values = values.transpose(..., self.dimension)
        spread = np.zeros((*values.shape[:-1], *self.shape[1:]), values.dtype)
        spread[..., self.slots[:, 0], self.slots[:, 1]] = values.to_numpy()
        kept = {dim: labels[dim].variable for dim in values.dims[:-1] if dim in labels}
        return self._array(xr.DataArray(spread, kept, (*values.dims[:-1], "y", "x")))

    @cached_property
    def _domain(self) -> Domain:
        return Domain.of_state_on_a_mesh(self.cells)

    def _placed(self, values: xr.DataArray) -> xr.DataArray:
        return self._placed_on(self._domain, self._on_axes(values, 1), None)

    def without_empty_slots(self, array: Array) -> Array:
        """The same array, which is missing wherever there is no cell."""
        if CELL_FIELD not in self.dataset or not array.axes[Y].name:
            return array
        numbers = terms.selected(super().field(CELL_FIELD).term, Z, range(1))
        return replace(
            array, term=terms.applied("where", numbers, array.term, terms.number(math.nan))
        )

    def _heights(self) -> Term | str:
        is_numbered = (
            "z" in self.dims
            and self.dataset["z"].attrs.get("standard_name") == "model_level_number"
        )
        if is_numbered and "height" in self.dataset:
            return self._along(self.dims, self.dataset.sizes, self._stored("height")).term
        return super()._heights()


class MeshRecipe(Recipe):
    """It refuses whatever would depend on which cells are side by side in the grid."""

    def __init__(self, products: Mapping[str, Any], source: MeshSource, find: Finder) -> None:
        for name in products.keys() & {*_PLACES, source.dimension}:
            raise InvalidError(f"A product cannot be named `{name}`, which is a coordinate.")
        self._mesh = source
        super().__init__(products, source, find)

    def dataset(self, outputs: Any) -> xr.Dataset:
        mesh = self._mesh
        found = super().dataset(outputs).drop_vars(METADATA_KEY, errors="ignore")
        stated = mesh.cells.attrs.keys() & {PLACES_ATTRIBUTE, RADIUS_ATTRIBUTE}
        found.attrs |= {name: mesh.cells.attrs[name] for name in stated}
        for variable in found.variables.values():
            variable.attrs = {
                k: v for k, v in variable.attrs.items() if k not in ("mesh", "location")
            }
        if "x" not in found.dims:
            return found
        rows, columns = (xr.Variable([mesh.dimension], it) for it in mesh.slots.T)
        places = {name: mesh.cells[name].variable.compute() for name in _PLACES}
        return found.isel(y=rows, x=columns).assign_coords(places)

    def _change(self, array: Array, expression: Expression, source: Any) -> Array:
        operation, options = expression.operation, dict(expression.options)
        horizontal = {"y", "x", source.dimension}
        if operation in ("isel", "sel") and horizontal & {
            *(options.get("positions") or options.get("labels") or ())
        }:
            raise InvalidError("On a mesh, a product has all the cells. Select some of its result.")
        if operation == "quantile" and options["dim"] in horizontal:
            raise InvalidError("On a mesh, take a quantile of the cells from a `histogram`.")
        is_over_cells = operation == "histogram"
        if operation == "reduce":
            options, is_over_cells = _along_slots(options, source.dimension)
        array = source.without_empty_slots(array) if is_over_cells else array
        try:
            return super()._change(array, Expression(operation, **options), source)
        except NoDimensionError as error:
            dims = [source.dimension if it == "x" else it for it in error.dims if it != "y"]
            raise NoDimensionError(error.dim, dims) from None


def _along_slots(options: dict[str, Any], cells: str) -> tuple[dict[str, Any], bool]:
    """A reduction's options with y and x for the cells, and whether it combines any cells."""
    for key, alone in ("radii", 0), ("factors", 1):
        if any(dim in ("y", "x", cells) and n != alone for dim, n in (options[key] or {}).items()):
            raise InvalidError(
                "A mesh has no windows or boxes along y and x, so this product cannot be derived "
                "on one. Take them along z and members alone, or with a radius of 0."
            )
        if options[key]:
            sizes = {"x" if dim == cells else dim: n for dim, n in options[key].items()}
            return options | {key: sizes}, False
    if options["dim"] is None:
        return options, True
    dims = options["dim"] if isinstance(options["dim"], list | tuple) else [options["dim"]]
    dims = [it for dim in dims for it in (("y", "x") if dim == cells else (dim,))]
    if ("y" in dims) != ("x" in dims):
        raise InvalidError(f"A mesh has no y and x. Reduce along {cells!r}.")
    return options | {"dim": dims}, "x" in dims


def recipe_for(products: Mapping[str, Any], source: Source, find: Finder) -> Recipe:
    """Some products of a state on a grid or on a mesh, compiled."""
    if isinstance(source, MeshSource):
        return MeshRecipe(products, source, find)
    return Recipe(products, source, find)
