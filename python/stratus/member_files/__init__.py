"""An ensemble that has a file for each member, in WRF's layout."""

import contextlib
import hashlib
import itertools
import os
import shutil
import tempfile
from collections.abc import Collection, Iterable, Mapping
from functools import cached_property
from typing import Any

import numpy as np

from stratus.errors import InvalidError
from stratus.folder import StrPath, local_path
from stratus.grid import Grid
from stratus.levels import at_columns, level_of
from stratus.member_files import wrf
from stratus.model import vectors
from stratus.replacing import replacing

#: The attribute of a staggered variable that shows which analysis it has had added.
_APPLIED = "stratus_analysis"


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
        with self._open(0) as member:
            logarithms = np.log(member.centred("P") + member.centred("PB"), dtype="f8")
        y, x = grid.horizontal_cells(table["latitude"], table["longitude"]).values()
        with np.errstate(invalid="ignore", divide="ignore"):
            z = level_of(
                logarithms, np.log(np.asarray(table["pressure"], "f8")), y, x, grid.periodic
            )
        below = np.nan_to_num(z).clip(0, len(logarithms) - 2).astype(int)
        column = at_columns(grid.heights, y, x, grid.periodic)
        found = column(below) + (z - below) * (column(below + 1) - column(below))
        has_heights = "height" in getattr(table, "column_names", table)
        given = np.asarray(table["height"], "f8") if has_heights else found
        return np.where(np.isnan(given), found, given)

    def write(self, state: Any, to: Iterable[StrPath] | None = None) -> None:
        """Writes an analysis into the files that it began from, or into copies of them at `to`.

        Every vector field of `state` is written, in parts of one member's size. A staggered
        variable gets the change at the centres, so it is not smoothed. No file changes until all
        are ready, and repeating the call changes nothing more.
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
        labels = [f"Member {number}, {target}" for number, target in enumerate(targets)]
        with replacing(targets) as drafts:
            for source, draft, label in zip(self.paths, drafts, labels, strict=True):
                try:
                    shutil.copy(source, draft)
                except OSError as error:
                    raise InvalidError(f"{label}: {error}.") from error
            # A cell's members are stored together, so several cost little more than one.
            for name, first in itertools.product(names, range(0, len(drafts), len(names))):
                part = state[name].isel(member=slice(first, first + len(names))).load()
                for number, values in enumerate(
                    part.transpose("member", ..., "y", "x").values, first
                ):
                    with wrf.opened(drafts[number], labels[number], "r+") as member:
                        _write(member, name, values)

    def fields(self, state: Mapping[str, str], missing: Collection[str]) -> dict[str, Any]:
        """The fields of a model's `state` that the files have. Those in `missing` may have NaN.

        Each file is read once and checked, and its values wait in a temporary file.
        """
        with self._open(0) as first:
            identity, shape = first.identity(), tuple(first.sizes.values())
            names = [it for it in state if it in first.file.variables or vectors.size_of(state[it])]
        fields: dict[str, Any] = {}
        for name in (name for name in names if vectors.size_of(state[name])):
            if (size := vectors.size_of(state[name])) != len(self.paths):
                raise InvalidError(
                    f"`{name}` has {size} members, but there are {len(self.paths)} files."
                )
            fields[name] = _Spooled(shape, len(self.paths), vectors.item_of(state[name]))
        for number in range(len(self.paths)):
            with self._open(number) as member:
                for key, own in member.identity().items():
                    if own != identity.get(key):
                        raise ValueError(
                            f"its {key} is {own}, but the first member's is {identity.get(key)}"
                        )
                for name in names:
                    values = _checked(name, member.centred(name), name in missing)
                    if isinstance(spooled := fields.setdefault(name, values), _Spooled):
                        spooled.append(values)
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

    def check_place(self, grid: Grid) -> None:
        """Raises unless the files' place and spacing, if they have any, are the grid's."""
        with self._open(0) as member:
            for name, wanted in zip(("DY", "DX"), grid.mean_spacing[-2:], strict=True):
                own = getattr(member.file, name, wanted)
                if grid.units["x"] == "m" and not np.isclose(own, wanted, rtol=1e-3):
                    raise ValueError(f"its {name} is {own:g}, but the simulation's is {wanted:g}")
            has_places = "XLAT" in member.file.variables
            is_placed = has_places or getattr(member.file, "MAP_PROJ", 0)
            if is_placed and not abs(member.shifts(grid)).max() < 0.5:
                names = "XLAT and XLONG" if has_places else "CEN_LAT and CEN_LON"
                raise ValueError(f"its {names} lie elsewhere than the simulation's grid")

    def __repr__(self) -> str:
        return f"<MemberFiles: {len(self.paths)}, from {self.paths[0]}>"

    def _open(self, number: int) -> contextlib.AbstractContextManager[wrf.Member]:
        return wrf.opened(self.paths[number], f"Member {number}, {self.paths[number]}")


def as_member_files(source: Any) -> MemberFiles | None:
    """The member files that a user gave as a state, if that is what `source` is."""
    if isinstance(source, list | tuple) and all(isinstance(it, str | os.PathLike) for it in source):
        return MemberFiles(source)
    return source if isinstance(source, MemberFiles) else None


def _checked(name: str, values: np.ndarray, may_be_missing: bool) -> np.ndarray:
    if (is_bad := np.isinf(values) if may_be_missing else ~np.isfinite(values)).any():
        raise ValueError(
            f"{name} is missing or not finite at {tuple(np.argwhere(is_bad)[0].tolist())}"
        )
    return values


def _write(member: wrf.Member, name: str, analysis: np.ndarray) -> None:
    if analysis.shape != tuple(member.sizes.values()):
        raise ValueError(f"its grid is {member.sizes}, but the state's is {analysis.shape}")
    (stored, staggered), variable = member.stored(name), member.file[name]
    # A field of the surface is analysed with the lowest level.
    new = analysis = np.ascontiguousarray(analysis[0] if stored.ndim < analysis.ndim else analysis)

    def mark(values: np.ndarray) -> str:
        digest = hashlib.sha256(analysis.data)
        digest.update(np.ascontiguousarray(values).data)
        return digest.hexdigest()[:16]

    if staggered:
        change = np.nan_to_num(analysis - wrf.midpoints(stored, staggered).astype(analysis.dtype))
        if not change.any() or getattr(variable, _APPLIED, None) == mark(stored):
            return
        edges = [(int(axis in staggered),) * 2 for axis in range(change.ndim)]
        new = (stored + wrf.midpoints(np.pad(change, edges, "edge"), staggered)).astype(
            stored.dtype
        )
        variable.setncattr(_APPLIED, mark(new))
    is_changed = np.isfinite(new) & (new != stored.astype(new.dtype, copy=False))
    if is_changed.any():
        new = np.where(is_changed, new, stored).reshape(variable.shape)
        variable[...] = (
            np.ma.where(np.isnan(new), variable[...], new) if np.isnan(new).any() else new
        )


class _Spooled:
    """One field of every member, in a temporary file. It is indexed with the member last."""

    def __init__(self, shape: tuple[int, ...], members: int, dtype: str) -> None:
        self.shape, self.ndim, self.dtype = (*shape, members), len(shape) + 1, np.dtype(dtype)
        self._file = tempfile.TemporaryFile()  # noqa: SIM115

    def __del__(self) -> None:
        self._file.close()

    def append(self, values: np.ndarray) -> None:
        self._file.write(
            np.ascontiguousarray(np.broadcast_to(values, self.shape[:-1]), self.dtype).data
        )
        self._file.flush()

    def __getitem__(self, box: tuple[slice, ...]) -> np.ndarray:
        # A mapping that stayed open would keep every page that was read in this process's memory.
        stored = np.memmap(self._file, self.dtype, "r", shape=(self.shape[-1], *self.shape[:-1]))
        return np.moveaxis(np.array(stored[box[-1], *box[:-1]]), 0, -1)
