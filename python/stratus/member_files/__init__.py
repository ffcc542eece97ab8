"""An ensemble that has a file for each member, in WRF's layout."""

import contextlib
import math
import os
from collections import deque
from collections.abc import Collection, Generator, Iterable, Mapping
from typing import Any

import numpy as np

from stratus.bounded_map import bounded_map
from stratus.cached import cached_property
from stratus.client.coordinates import DIRECTION_KEY, periodic_axes, points_down
from stratus.durable import discard_drafts, replacing
from stratus.errors import InvalidError
from stratus.folder import StrPath, local_path
from stratus.grid import Grid
from stratus.levels import at_columns, level_of
from stratus.member_files import wrf, writing
from stratus.member_files.places import Domain
from stratus.member_files.spooled import SpooledField, Tiling
from stratus.model import vectors
from stratus.units import conversion, in_units


class MemberFiles:
    """The files of an ensemble, in the order of its members.

    It serves as `initial` and in `assign`, as does a plain list of the paths. A model's fields have
    the names of the files' variables. Staggered ones are averaged to the cells' centres.
    """

    def __init__(self, paths: Iterable[StrPath]) -> None:
        self.paths = (
            [] if isinstance(paths, str | os.PathLike) else [local_path(it) for it in paths]
        )
        if not self.paths:
            raise InvalidError("Give a list of paths, with a file for each member.")
        if repeated := [it for n, it in enumerate(self.paths) if it in self.paths[:n]]:
            raise InvalidError(f"{repeated[0]} is listed twice. Members need different paths.")

    @cached_property
    def grid(self) -> Grid | None:
        """The projection and the heights of the first member, or `None` if it has neither."""
        with self._open(0) as member:
            return member.grid()

    def heights(self, table: Any) -> np.ndarray:
        """Each row's `height`, or else the height of its `pressure` in Pa in the first member."""
        grid = self.grid
        if grid is None or grid.heights is None:
            raise InvalidError(f"{self.paths[0]} has no PH and PHB, so its heights are not known.")
        columns = getattr(table, "column_names", table)
        if "height" in columns and "pressure" not in columns:
            return in_units("height", table["height"], "m")
        if lacking := [it for it in ("latitude", "longitude", "pressure") if it not in columns]:
            raise InvalidError(f"To find its heights, the table needs the columns {lacking}.")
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
        found = column(below) + (z - below) * (column(below + 1) - column(below))
        given = in_units("height", table["height"], "m") if "height" in columns else found
        return np.where(np.isnan(given), found, given)

    def write(self, state: Any, to: Iterable[StrPath] | None = None) -> None:
        """Writes an analysis into the files that it began from, or into copies of them at `to`.

        Every vector field of `state` is written, one member at a time. A staggered
        variable gets the change at the centres, so it is not smoothed. No file changes until all
        are ready and have been read back, and repeating the call changes nothing more.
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
        self.check(_horizontal_grid(state))
        _check_levels(state)
        if locked := [it for it in targets if it.exists() and not os.access(it, os.W_OK)]:
            raise InvalidError(f"{locked[0]} is read-only. Give other paths in `to`.")
        discard_drafts(targets)
        labels = [f"Member {number}, {target}" for number, target in enumerate(targets)]
        with replacing(targets) as drafts:
            fields = {it: state[it].variable for it in names}
            periodic = periodic_axes(state, [state.sizes[it] for it in "yx"])
            writing.write(fields, self.paths, drafts, labels, periodic)

    def fields(self, state: Mapping[str, str], missing: Collection[str]) -> dict[str, Any]:
        """The fields of a model's `state` that the files have. Those in `missing` may have NaN.

        Each file is read once and checked, and its values wait in a temporary file.
        """
        self.check(None)
        with self._open(0) as first:
            shape = tuple(first.sizes.values())
            names = [it for it in state if it in first.file.variables or vectors.size_of(state[it])]
        cell_bytes = sum(vectors.numpy_type(state[name]).itemsize for name in names)
        fields, tiling = dict[str, Any](), Tiling(shape, cell_bytes)
        for name in (name for name in names if vectors.size_of(state[name])):
            if (size := vectors.size_of(state[name])) != len(self.paths):
                raise InvalidError(
                    f"`{name}` has {size} members, but there are {len(self.paths)} files."
                )
            fields[name] = SpooledField(tiling, len(self.paths), vectors.item_of(state[name]))

        def read() -> Generator[tuple[int, wrf.Variable], None, None]:
            for number in range(len(self.paths)):
                with self._open(number) as member:
                    yield from ((number, member.variable(name)) for name in names)

        def keep(job: tuple[int, wrf.Variable]) -> None:
            number, name = job[0], job[1].name
            with wrf.labelled(self._label(number)):
                values = _checked(name, job[1].centred(), name in missing)
                if vectors.size_of(state[name]):
                    fields[name].write(number, values)
                elif number == 0:
                    fields[name] = values

        # Only this thread uses NetCDF's library. Each other one holds a few copies of a variable.
        held = max(len(names), writing.MIN_HELD_BYTES // (4 * math.prod(shape)))
        threads = min(max(held // 4, 1), writing.MAX_THREADS)
        with contextlib.closing(read()) as variables:
            deque(bounded_map(keep, variables, threads), 0)
        return fields

    def fields_of_member(
        self, state: Mapping[str, str], missing: Collection[str]
    ) -> dict[str, Any]:
        """The vector fields of a model's `state`, from the only file."""
        if len(self.paths) > 1:
            raise InvalidError(f"One member has one file, and not {len(self.paths)}.")
        with self._open(0) as member:
            names = [name for name in state if vectors.size_of(state[name])]
            return {name: _checked(name, member.centred(name), name in missing) for name in names}

    def check(self, grid: Grid | None) -> None:
        """Raises unless all the files have one time, spacing and place, which is that of `grid`."""
        domain = None
        for number in range(len(self.paths)):
            with self._open(number) as member:
                domain = domain or Domain(member, grid)
                domain.check(member)

    def __repr__(self) -> str:
        return f"<MemberFiles: {len(self.paths)}, from {self.paths[0]}>"

    def _open(self, number: int) -> contextlib.AbstractContextManager[wrf.Member]:
        return wrf.opened(self.paths[number], self._label(number))

    def _label(self, number: int) -> str:
        return f"Member {number}, {self.paths[number]}"


def as_member_files(source: Any) -> MemberFiles | None:
    """The member files that a user gave as a state, if that is what `source` is."""
    if isinstance(source, list | tuple) and all(isinstance(it, str | os.PathLike) for it in source):
        return MemberFiles(source)
    return source if isinstance(source, MemberFiles) else None


def _horizontal_grid(state: Any) -> Grid:
    """Where a state's columns are, by the coordinates that its simulation gave it."""
    if not {"y", "x"} <= state.sizes.keys():
        raise InvalidError(f"The state needs the dimensions y and x, but has {dict(state.sizes)}.")
    for axis in state.indexes.keys() & {"y", "x"}:
        steps = np.diff(state[axis])
        if (steps * state[axis].attrs.get("spacing", steps[:1]) <= 0).any():
            raise InvalidError(f"The state's {axis} is not in its grid's order. Sort it back.")
    coordinates = {
        name: {"values": state[name].values, "attributes": state[name].attrs}
        for name in ("y", "x", "crs")
        if name in state.variables
    }
    return Grid.from_metadata([state.sizes[it] for it in "yx"], [False, False], coordinates)


def _check_levels(state: Any) -> None:
    """Raises unless a state's levels are in its grid's order, which in the files is upwards."""
    if "z" not in state.indexes:
        return
    z = state["z"]
    steps, units = np.diff(z), z.attrs.get("units", "1")
    # Levels with no known meaning, such as eta, may rise or fall.
    upwards: Any = 1 if conversion(units, "m") else z.encoding.get(DIRECTION_KEY, steps[:1])
    upwards = -1 if points_down(z) or conversion(units, "Pa") else upwards
    if (steps * z.attrs.get("spacing", upwards) <= 0).any():
        raise InvalidError(
            "The state's levels are not in the order of the files, from the ground up. Sort them "
            'back, or give `state.drop_vars("z")` to write them as they come.'
        )


def _checked(name: str, values: np.ndarray, may_be_missing: bool) -> np.ndarray:
    if (is_bad := np.isinf(values) if may_be_missing else ~np.isfinite(values)).any():
        raise ValueError(
            f"{name} is missing or not finite at {tuple(np.argwhere(is_bad)[0].tolist())}"
        )
    return values
