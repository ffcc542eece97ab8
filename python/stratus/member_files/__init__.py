"""An ensemble that has a file for each member, in the layout of WRF, MPAS or ICON."""

import contextlib
import copy
import functools
import math
import os
from collections import deque
from collections.abc import Collection, Generator, Iterable, Iterator, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from stratus.bounded_map import bounded_map
from stratus.cached import cached_property
from stratus.client.coordinates import periodic_axes
from stratus.durable import discard_drafts, replacing
from stratus.errors import InvalidError
from stratus.folder import StrPath, local_path
from stratus.grid import Grid
from stratus.levels import at_columns, level_of
from stratus.member_files import drafting, places, states, wrf, writing
from stratus.member_files.member import Member, Variable, labelled
from stratus.member_files.meshes import Ensemble, MeshMember
from stratus.member_files.spooled import SpooledField, Tiling, spooled_digest
from stratus.member_files.updates import FixedFaces
from stratus.mesh import Mesh, file_levels, rows
from stratus.mesh.centres import is_of_a_mesh
from stratus.mesh.contents import PLACES_ATTRIBUTE, Contents
from stratus.model import vectors
from stratus.netcdf import LOCK, open_under_lock
from stratus.placing.domain import Domain
from stratus.units import in_units

#: The variables that add up to the pressure, in MPAS's and ICON's files.
_PRESSURES = [("pressure",), ("pressure_base", "pressure_p"), ("pres",), ("P",)]


class MemberFiles:
    """The files of an ensemble, in the order of its members.

    It serves as `initial` and in `assign`, as does a plain list of the paths. A model's fields have
    the names of the files' variables. Staggered ones are averaged to the cells' centres.

    Args:
        grid: For files on a mesh that lack its centres, heights or edges: the `Mesh`, or the
            paths of the files that have them. For WRF's files, a `Grid` whose heights count
            in place of their own.
    """

    def __init__(
        self,
        paths: Iterable[StrPath],
        grid: Grid | Mesh | StrPath | Iterable[StrPath] | None = None,
    ) -> None:
        self.paths = (
            [] if isinstance(paths, str | os.PathLike) else [local_path(it) for it in paths]
        )
        if not self.paths:
            raise InvalidError("Give a list of paths, with a file for each member.")
        if repeated := [it for n, it in enumerate(self.paths) if it in self.paths[:n]]:
            raise InvalidError(f"{repeated[0]} is listed twice. Members need different paths.")
        self._stated_grid = grid if isinstance(grid, Grid) else None
        grid = None if self._stated_grid else grid
        self._mesh_sources: Any = [grid] if isinstance(grid, str | os.PathLike) else grid
        #: Set in the copies that are read or written for one mesh.
        self._ensemble: Ensemble | None = None
        self._mesh: Mesh | None = None
        self._domain = Domain(None)

    @cached_property
    def grid(self) -> Any:
        """The first member's `Mesh`, or its `Grid` if it has a projection or heights."""
        if self._stated_grid or isinstance(self._mesh_sources, Mesh):
            return self._stated_grid or self._mesh_sources
        if self._mesh_sources or self._is_on_a_mesh():
            return Mesh.read(*self._mesh_sources or (), self.paths[0])
        with self._open(0) as member:
            return member.grid()

    def _is_on_a_mesh(self) -> bool:
        with labelled(self._label(0)), LOCK, open_under_lock(self.paths[0], "r") as file:
            return _has_a_mesh(file)

    def _on(self, mesh: Mesh) -> "MemberFiles":
        """The same files, whose fields are read into this mesh's slots."""
        bound = self._with_cells(
            Domain.of(mesh), mesh.shape[0] if mesh.shape[1:] else 0, mesh._edges
        )
        bound._mesh = mesh
        return bound

    def _with_cells(self, domain: Domain, level_count: int, edges: Any) -> "MemberFiles":
        """The same files, which must have these cells, as must the mesh that they were given."""
        if not self._mesh_sources and not self._is_on_a_mesh():
            raise InvalidError(f"{self._label(0)} is not on a mesh, but the simulation is.")
        cells, vertical = domain.cells, domain.vertical
        assert cells is not None
        if self._mesh_sources:
            own = self.grid
            with labelled("The mesh of the member files"):
                cells.check_degrees(own._layout.degrees)
                cells.check_marks(own._marks)
                cells.check_heights(own.heights)
                places.check_stated_levels(own, domain)
            cells, edges = cells._replace(marks={**cells.marks, **own._marks}), own._edges or edges
            if vertical and vertical.column and own.heights is not None:
                vertical = replace(vertical, alias=vertical.alias or own._vertical.alias)
        bound = copy.copy(self)
        bound._ensemble = Ensemble(cells.degrees, level_count, None, edges)
        bound._domain = replace(domain, cells=cells, vertical=vertical)
        return bound

    def _ground(self) -> int | None:
        """The lowest level of files on a mesh: by the state, or else by their own labels."""
        stated = [self._domain.vertical, *([self.grid._vertical] if self._mesh_sources else [])]
        if not (upwards := next((it.upwards for it in stated if it and it.upwards), 0)):
            with self._open(0) as first:
                upwards = file_levels.upwards_in(first.contents, first.cells)
        return {1: 0, -1: -1}.get(upwards)

    def heights(self, table: Any) -> np.ndarray:
        """Each row's `height`, or else the height of its `pressure` in Pa in the first member."""
        grid = self.grid
        if grid is None or grid.heights is None:
            names = "zgrid, z_mc, z_ifc or HHL" if isinstance(grid, Mesh) else "PH and PHB"
            raise InvalidError(f"{self.paths[0]} has no {names}, so its heights are not known.")
        columns = getattr(table, "column_names", table)
        if "height" in columns and "pressure" not in columns:
            return in_units("height", table["height"], "m")
        if lacking := [it for it in ("latitude", "longitude", "pressure") if it not in columns]:
            raise InvalidError(f"To find its heights, the table needs the columns {lacking}.")
        find = self._heights_on_a_mesh if isinstance(grid, Mesh) else self._heights_on_a_grid
        found = find(grid, table)
        given = in_units("height", table["height"], "m") if "height" in columns else found
        return np.where(np.isnan(given), found, given)

    def _heights_on_a_mesh(self, mesh: Any, table: Any) -> np.ndarray:
        with self._on(mesh)._open(0) as member:
            parts = next((it for it in _PRESSURES if all(map(member.has, it))), _PRESSURES[0])
            logarithms = np.log(sum(map(member.centred, parts)), dtype="f8")
        located = rows.Located.on(mesh, table["latitude"], table["longitude"])
        with np.errstate(invalid="ignore", divide="ignore"):
            wanted = np.log(in_units("pressure", table["pressure"], "Pa"))
        found = located.blend(
            located.values_at(mesh.heights, located.levels_of(logarithms, wanted))
        )
        return np.where(located.is_inside, found, np.nan)

    def _heights_on_a_grid(self, grid: Any, table: Any) -> np.ndarray:
        with self._open(0) as member:
            logarithms = np.log(member.centred("P") + member.centred("PB"), dtype="f8")
        y, x = grid.horizontal_cells(table["latitude"], table["longitude"]).values()
        with np.errstate(invalid="ignore", divide="ignore"):
            z = level_of(
                logarithms,
                np.log(in_units("pressure", table["pressure"], "Pa")),
                y,
                x,
                grid.periodic,
            )
        below = np.nan_to_num(z).clip(0, len(logarithms) - 2).astype(int)
        column = at_columns(grid.heights, y, x, grid.periodic)
        return column(below) + (z - below) * (column(below + 1) - column(below))

    def write(self, state: Any, to: Iterable[StrPath] | None = None) -> None:
        """Writes an analysis into the files that it began from, or into copies of them at `to`.

        Every vector field of `state` is written, one member at a time. A staggered
        variable gets the change at the centres, so it is not smoothed, and so do the edges of a
        mesh. No file changes until copies of all have been written, flushed and read back whole.
        Repeating the call changes nothing more.
        """
        targets = self.paths if to is None else MemberFiles(to).paths
        if not len(targets) == len({it.resolve() for it in targets}) == len(self.paths):
            raise InvalidError(
                f"Give {len(self.paths)} different paths to write, one for each member."
            )
        names = [name for name, field in state.items() if "member" in field.dims]
        if not names or state.sizes["member"] != len(targets):
            raise InvalidError(
                f"There are {len(targets)} files, but the state has {dict(state.sizes)}."
            )
        units = places.stated_units({it: state[it].attrs for it in names}, "the state's is in")
        if PLACES_ATTRIBUTE in state.attrs or self._mesh_sources or self._is_on_a_mesh():
            bound = self._with_cells(states.on_a_mesh(state), state.sizes.get("z", 0), None)
            fixed, periodic = bound._fixed_faces(names, units), {state["latitude"].dims[0]: False}
            assert bound._ensemble is not None
            bound._ensemble.ground = bound._ground()
        else:
            bound = self._within(states.on_a_grid(state))
            fixed = bound._fixed_faces(names, units)
            wraps = periodic_axes(state, [state.sizes[it] for it in "yx"])
            periodic = dict(zip("yx", wraps, strict=True))
        if locked := [it for it in targets if it.exists() and not os.access(it, os.W_OK)]:
            raise InvalidError(f"{locked[0]} is read-only. Give other paths in `to`.")
        discard_drafts(targets)
        labels = [f"Member {number}, {target}" for number, target in enumerate(targets)]
        with replacing(targets) as drafts:
            fields = {it: state[it].variable for it in names}
            opener = functools.partial(_open_file, bound._ensemble)
            writing.write(fields, self.paths, drafts, labels, periodic, fixed, opener)

    def _within(self, domain: Domain) -> "MemberFiles":
        """The same files, which must be on this domain's grid."""
        bound = copy.copy(self)
        bound._domain = domain
        return bound

    def _checked_members(
        self, names: Collection[str], units: dict[str, Any]
    ) -> Generator[tuple[int, Any], None, None]:
        """Opens each file in turn, once it is known to fit the first one and the domain."""
        rules: Any = None
        for number in range(len(self.paths)):
            with self._open(number) as member:
                if rules is None and self._ensemble:
                    rules = places.OnAMesh(member, self._domain, bool(self._mesh_sources))
                (rules := rules or places.OnAGrid(member, self._domain)).check(member, names)
                places.check_units(member, names, units)
                yield number, member

    def _fixed_faces(self, names: Collection[str], units: dict[str, Any]) -> dict[str, np.ndarray]:
        """Checks the files, and finds the faces of each staggered variable that must not change."""
        faces: dict[str, FixedFaces] = {}
        with contextlib.closing(self._checked_members(names, units)) as members:
            for number, member in members:
                with labelled(self._label(number)):
                    if number == 0:
                        staggered = filter(member.staggered, names)
                        faces = {name: FixedFaces(member.unmarked(name)) for name in staggered}
                    for name in faces if number else ():
                        faces[name].add(member.unmarked(name))
        return {name: it.found() for name, it in faces.items()}

    def fields(
        self, state: Mapping[str, str], missing: Collection[str], attributes: Mapping[str, Any]
    ) -> dict[str, Any]:
        """The fields of a model's `state` that the files have. Those in `missing` may have NaN.

        Each file is read once and checked, and its values wait in a temporary file.
        """
        with self._open(0) as first:
            shape = self._mesh._grid.shape if self._mesh else tuple(first.sizes.values())
            names = [it for it in state if first.has(it) or vectors.size_of(state[it])]
        cell_bytes = sum(vectors.numpy_type(state[name]).itemsize for name in names)
        fields, tiling = dict[str, Any](), Tiling(shape, cell_bytes)
        for name in (name for name in names if vectors.size_of(state[name])):
            if (size := vectors.size_of(state[name])) != len(self.paths):
                raise InvalidError(
                    f"`{name}` has {size} members, but there are {len(self.paths)} files."
                )
            fields[name] = SpooledField(tiling, len(self.paths), vectors.item_of(state[name]))

        digests: dict[str, dict[int, bytes]] = {name: {} for name in names}

        def read() -> Generator[tuple[int, Variable], None, None]:
            units = places.stated_units(attributes, "the model declares")
            with contextlib.closing(self._checked_members(names, units)) as members:
                for number, member in members:
                    with labelled(self._label(number)):
                        yield from ((number, member.variable(name)) for name in names)

        def keep(job: tuple[int, Variable]) -> None:
            number, name = job[0], job[1].name
            with labelled(self._label(number)):
                values = self._arranged(_checked(name, job[1].centred(), name in missing))
                if vectors.size_of(state[name]):
                    fields[name].write(number, values)
                    return
                digests[name][number] = spooled_digest(values.astype(vectors.item_of(state[name])))
                if number == 0:
                    fields[name] = values

        # Only this thread uses NetCDF's library. Each other one holds a few copies of a variable.
        held = max(len(names), writing.MIN_HELD_BYTES // (4 * math.prod(shape)))
        threads = min(max(held // 4, 1), drafting.MAX_THREADS)
        with contextlib.closing(read()) as variables:
            deque(bounded_map(keep, variables, threads), 0)
        for name, own in digests.items():
            if other := min((n for n in own if own[n] != own[0]), default=None):
                raise InvalidError(
                    f"{self._label(other)}: its {name} is not the first member's, but the model "
                    f"has one value for all. Declare it as a vector of {len(self.paths)}, or give "
                    "it another name and a default."
                )
        return fields

    def fields_of_member(
        self, state: Mapping[str, str], missing: Collection[str], attributes: Mapping[str, Any]
    ) -> dict[str, Any]:
        """The vector fields of a model's `state`, from the only file."""
        if len(self.paths) > 1:
            raise InvalidError(f"One member has one file, and not {len(self.paths)}.")
        names = [name for name in state if vectors.size_of(state[name])]
        units = places.stated_units(attributes, "the model declares")
        deque(self._checked_members(names, units), 0)
        with self._open(0) as member:
            return {
                name: self._arranged(_checked(name, member.centred(name), name in missing))
                for name in names
            }

    def _arranged(self, values: np.ndarray) -> np.ndarray:
        return self._mesh._layout.in_slots(values) if self._mesh else values

    def check(self, domain: Domain) -> None:
        """Raises unless all the files have one time, spacing and place, which is the domain's."""
        deque(self._within(domain)._checked_members((), {}), 0)
        if not self._stated_grid:
            with self._open(0) as first:
                places.check_heights(first, domain)

    def __repr__(self) -> str:
        return f"<MemberFiles: {len(self.paths)}, from {self.paths[0]}>"

    @contextlib.contextmanager
    def _open(self, number: int) -> Iterator[Any]:
        """A file for reading. Any error names it."""
        path, label = self.paths[number], self._label(number)
        with labelled(label), LOCK, (member := _open_file(self._ensemble, path, "r")).file:
            yield member

    def _label(self, number: int) -> str:
        return f"Member {number}, {self.paths[number]}"


def as_member_files(source: Any) -> MemberFiles | None:
    """The member files that a user gave as a state, if that is what `source` is."""
    if isinstance(source, list | tuple) and all(isinstance(it, str | os.PathLike) for it in source):
        return MemberFiles(source)
    return source if isinstance(source, MemberFiles) else None


def _open_file(ensemble: Ensemble | None, path: Path, mode: str) -> Member:
    """Opens a file, which the caller closes."""
    with contextlib.ExitStack() as on_error:
        file = on_error.enter_context(open_under_lock(path, mode))
        if not ensemble and _has_a_mesh(file):
            raise ValueError("it is on a mesh, but the simulation is on a grid")
        member = MeshMember(file, ensemble) if ensemble else wrf.Member(file)
        on_error.pop_all()
    return member


def _has_a_mesh(file: Any) -> bool:
    return wrf.DIMENSIONS[-1] not in file.dimensions and is_of_a_mesh(Contents(file))


def _checked(name: str, values: np.ndarray, may_be_missing: bool) -> np.ndarray:
    if (is_bad := np.isinf(values) if may_be_missing else ~np.isfinite(values)).any():
        raise ValueError(
            f"{name} is missing or not finite at {tuple(np.argwhere(is_bad)[0].tolist())}"
        )
    return values
