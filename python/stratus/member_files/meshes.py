"""One file in the layout of MPAS or of ICON, whose winds are across the edges between its cells.

Winds are analysed at the centres, as in MPAS-JEDI and DART. Each edge then gains the mean of its
two cells' increments, along its normal, so a cell that no observation reaches changes no edge.
"""

from collections.abc import Collection
from typing import Any

import numpy as np

from stratus.member_files import storing
from stratus.member_files.member import Member, Variable
from stratus.mesh import files
from stratus.mesh.centres import dimension_of, marks_of
from stratus.mesh.contents import Contents
from stratus.mesh.edges import Edges, EdgeWinds
from stratus.placing import quantities

#: The names of the wind across edges, and of the eastward and the northward wind at the centres.
WINDS = [("u", "uReconstructZonal", "uReconstructMeridional"), ("vn", "u", "v"), ("VN", "U", "V")]
WINDS += [("vn", "U", "V"), ("VN", "u", "v")]
#: Where files have their time, unless the labels of another variable say that it is that.
_TIMES = ("time", "Time", "step")


class Ensemble:
    """What all the files of an ensemble on a mesh share. `edges` are from the mesh's own files."""

    def __init__(
        self, degrees: np.ndarray, level_count: int, ground: int | None, edges: Edges | None
    ) -> None:
        self.degrees, self.level_count, self.ground = degrees, level_count, ground
        self._edges = edges
        self._last: tuple[Edges, EdgeWinds] | None = None

    def edge_winds(self, contents: Contents, name: str, count: int) -> EdgeWinds:
        """Those for a file whose variable `name` has this many edges."""
        edges = files.edges_of(contents, self.degrees) or self._edges
        if edges is None:
            raise ValueError(
                f"its {name} lies on edges, but it does not say which cells they lie between. "
                "Give `MemberFiles` the mesh's own file, as `grid=`"
            )
        if len(edges.cells) != count:
            raise ValueError(
                f"its {name} has {count:,} edges, but the mesh has {len(edges.cells):,}"
            )
        if self._last is None or not all(map(_is_equal, self._last[0], edges)):
            self._last = edges, EdgeWinds(edges, self.degrees)
        return self._last[1]


def _is_equal(one: Any, other: Any) -> bool:
    return one is other or np.array_equal(one, other)


class MeshMember(Member):
    """It is checked against the ensemble's cells by `places.OnAMesh`, and not when it is opened."""

    def __init__(self, file: Any, ensemble: Ensemble) -> None:
        super().__init__(file)
        self.contents, self._ensemble, self.ground = Contents(file), ensemble, ensemble.ground
        sizes = self.contents.sizes
        for name in (it for it in sizes if it.lower() == "time" and sizes[it] != 1):
            raise ValueError(f"it has {sizes[name]} times, and must have one")
        #: The dimension of the cells.
        self.cells = dimension_of(self.contents, len(ensemble.degrees))
        levels = {"levels": ensemble.level_count} if ensemble.level_count else {}
        self.sizes = levels | {"cells": sizes[self.cells]}
        #: The analyses of winds at the centres that the file has no variables for.
        self._unstored: dict[str, np.ndarray] = {}

    def identity(self) -> dict[str, Any]:
        """What all the members of an ensemble must share."""
        stated = {name: self.contents.attributes_of(name) for name in self.contents}
        valid = quantities.valid_time(stated)
        times = [self.file[it] for it in ([valid] if valid else _TIMES) if it in stated]
        when = " + ".join(quantities.instant(it[...], getattr(it, "units", None)) for it in times)
        return {"time": when or None} | marks_of(self.contents)

    def level_dimension(self, name: str) -> str | None:
        """That of a field's levels or their faces. A wind that is fitted has that of its edges."""
        if name in self.file.variables:
            return next(iter(self._dimensions(name)[:-1]), None)
        own = self.contents.dimensions(winds[0]) if (winds := self._winds_with([name])) else []
        return own[self._is_transposed(winds[0])] if winds and len(own) == 2 else None

    def has(self, name: str) -> bool:
        return super().has(name) or self._winds_with([name]) is not None

    def staggered(self, name: str) -> list[int]:
        if name not in self.file.variables:
            return []
        own = self._dimensions(name)
        return [0] if len(own) == 2 and self.contents.sizes[own[0]] > self.sizes["levels"] else []

    def variable(self, name: str) -> Variable:
        """Reads a variable. A wind that the file has only across edges is fitted to those."""
        if name in self.file.variables or (winds := self._winds_with([name])) is None:
            return super().variable(name)
        across = self._across(winds[0])
        if (values := self._recorded(name, across)) is None:
            fitted = self._edge_winds(winds[0], across).at_centres(across, name == winds[2])
            values = fitted.astype(np.result_type(across, "f4")).reshape(*self.sizes.values())
        return Variable(name, values, [], 0.0)

    def store(self, new: Variable, is_changed: np.ndarray) -> None:
        if new.name in self.file.variables:
            return super().store(new, is_changed)
        # In the type of its record, so that a repeated call finds no change.
        old = self.variable(new.name).values
        self._unstored[new.name] = np.where(is_changed, new.values.astype(old.dtype), old)

    def finish(self, old: "MeshMember", analysed: Collection[str]) -> None:
        """Gives the edges the increments of the winds at the centres."""
        if (winds := self._winds_with(analysed)) is None:
            return
        name, *components = winds
        before = {it: old.centred(it) for it in components}
        after = {
            it: self.centred(it) for it in components if it not in self._unstored
        } | self._unstored
        east, north = (
            np.nan_to_num(np.atleast_2d(np.subtract(after[it], before[it], dtype="f8")))
            for it in components
        )
        across = self._across(name)
        edge_winds = self._edge_winds(name, across)
        if not (east.any() or north.any()):
            return
        change = edge_winds.across(east, north)
        is_changed = (change != 0) & np.isfinite(across)
        change += across
        change, is_changed = (self._as_stored(name, it) for it in (change, is_changed))
        storing.store(self.file[name], change, is_changed, self.changes)
        for component in (it for it in components if it not in self.file.variables):
            self._record(component, after[component], name, self._across(name))

    def _winds_with(self, names: Collection[str]) -> tuple[str, str, str] | None:
        """The names of the winds, if the file has them on edges, and `names` has a component."""
        for edges, *components in WINDS:
            is_on_edges = edges in self.contents and self.cells not in self.file[edges].dimensions
            if is_on_edges and any(it in names for it in components):
                return edges, components[0], components[1]
        return None

    def _edge_winds(self, name: str, across: np.ndarray) -> EdgeWinds:
        return self._ensemble.edge_winds(self.contents, name, across.shape[-1])

    def _across(self, name: str) -> np.ndarray:
        """The winds across edges, with a row for each level."""
        own, values = self.contents.dimensions(name), storing.read(self.file[name]).squeeze()
        values = np.atleast_2d(values.T if self._is_transposed(name) else values)
        if len(own) > 2 or len(values) != self.sizes.get("levels", 1):
            raise ValueError(f"{name} has the dimensions {own}, which are not the mesh's")
        return values

    def _is_transposed(self, name: str) -> bool:
        """Whether a variable has its levels last, as MPAS's do."""
        own = self.contents.dimensions(name)
        return len(own) == 2 and own[0] in (self.cells, "nEdges")

    def _dimensions(self, name: str) -> list[str]:
        """A field's dimensions, with that of its cells last."""
        if name not in self.file.variables:
            raise ValueError(f"it has no variable {name}")
        own = self.contents.dimensions(name)
        others, count = [it for it in own if it != self.cells], self.sizes.get("levels", -2)
        if self.cells not in own:
            pair = next((it[1:] for it in WINDS if it[0] == name), None)
            advice = f". Analyse {' and '.join(pair)}, and the edges follow" if pair else ""
            raise ValueError(f"{name} does not lie along the cells, but along {own}{advice}")
        if others[1:] or any(self.contents.sizes[it] not in (count, count + 1) for it in others):
            sizes = {it: self.contents.sizes[it] for it in own}
            raise ValueError(f"{name} has the dimensions {sizes}, but the mesh has {self.sizes}")
        return [*others, self.cells]

    def _values(self, name: str) -> np.ndarray:
        self._dimensions(name)
        values = storing.read(self.file[name]).squeeze()
        return np.ascontiguousarray(values.T) if self._is_transposed(name) else values

    def _as_stored(self, name: str, values: np.ndarray) -> np.ndarray:
        return np.ascontiguousarray(values.T) if self._is_transposed(name) else values

    def _centred_dimensions(self, name: str) -> list[str]:
        sizes, own = self.contents.sizes, self.file[name].dimensions
        count = self.sizes.get("levels")
        levels = next((it for it in ("nVertLevels", *sizes) if sizes.get(it) == count), "levels")
        if count and levels not in sizes:
            self.file.createDimension(levels, sizes.setdefault(levels, count))

        def centred(dimension: str) -> str:
            is_level = count and dimension != self.cells and sizes[dimension] in (count, count + 1)
            return dimension if sizes[dimension] == 1 else levels if is_level else self.cells

        return list(map(centred, own))
