"""Volumes that the user has opened, and perhaps changed.

xradar shows most formats' codes for "no data" as measurements, and after arithmetic nothing tells
the two apart. So a tree of such a format supplies only values: its file says which gates are empty,
and where each gate lies. Any other tree is read as it is labelled.
"""

import functools
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from stratus.errors import InvalidError
from stratus.radar import files
from stratus.radar.formats import cfradial
from stratus.radar.quantities import REFLECTIVITY, VELOCITY, find
from stratus.radar.volume import Moment, Sweep, Values, Volume, signed

#: What xradar leaves in a tree of these formats: an engine, or a root's `source` or `Conventions`.
_NEEDS_FILE = {"odim", "gamic", "rainbow", "uf", "ODIM_H5/V2_2", "Sigmet/UF"}
#: How far a ray may lie from the file's, in ray widths. xradar rounds the rays that it pads.
_MAX_TURN = 0.4
_ROUNDING_DEGREES, _ROUNDING_M = 0.01, 1
_ROUNDING_OF_TIMES = np.timedelta64(5, "s")


@contextmanager
def opened(
    tree: xr.DataTree, reflectivity: str | None, velocity: str | None, stated: files.Stated
) -> Iterator[Volume]:
    """A tree's volume, in which the moments that these choices name have the right gaps."""
    try:
        volume = cfradial.read(tree)
    except NotImplementedError as error:
        raise InvalidError(f"Cannot read this DataTree: {error}.") from error
    if not _needs_file(tree, volume):
        yield volume
        return
    with ExitStack() as stack:
        # The user has chosen the tree's rays, so the file needs only those.
        stated = replace(stated, partial=True)
        open_file = functools.cache(lambda it: stack.enter_context(files.opened(it, stated)))
        sweeps = []
        for node in cfradial.sweep_nodes(tree):
            for sweep in cfradial.sweeps(node, tree):
                added, names = [], []
                for chosen, kind in (velocity, VELOCITY), (reflectivity, REFLECTIVITY):
                    if name := find(sweep, chosen, kind):
                        original = _original(sweep, open_file(_file_of(node, name, kind)))
                        sweep = _checked(sweep, name, kind, original)
                        names.append(name)
                        added += [] if _source(name, kind, original) else [name]
                for name in added:
                    _require_no_code(sweep, name, [it for it in names if it != name])
                sweeps.append(sweep)
        yield replace(volume, sweeps=sweeps)


def _needs_file(tree: xr.DataTree, volume: Volume) -> bool:
    """Whether a tree came from a format that has codes, or still names a code of its own."""
    marks = [tree.attrs.get("source"), tree.attrs.get("Conventions")]
    marks += [node.encoding.get("engine") for node in tree.subtree]
    packings = [moment.packing for sweep in volume.sweeps for moment in sweep.moments.values()]
    return (
        not _NEEDS_FILE.isdisjoint(map(str, marks))
        or cfradial.is_from_nexrad(tree)
        or any(packing and packing.empty for packing in packings)
        or any("_Undetect" in part.attrs for part in _parts(*tree.subtree))
    )


def _file_of(node: xr.DataTree, name: str, kind: tuple[str, ...]) -> Path:
    """Arithmetic drops a moment's `source`, so ever wider circles around the moment are asked."""
    alike = [node[it] for it in kind if it in node]
    for parts in [node[name]], alike, _parts(node), _parts(*node.root.subtree):
        sources = [part.encoding.get("source") for part in parts]
        paths = {Path(it).resolve() for it in sources if isinstance(it, str | os.PathLike)}
        if len(found := [path for path in paths if path.exists()]) == 1:
            return found[0]
    raise _refusal("only its file says which gates are empty, and that file cannot be found")


def _parts(*nodes: xr.DataTree) -> list[Any]:
    return [part for node in nodes for part in (node, *node.variables.values())]


def _original(sweep: Sweep, file: Volume) -> Sweep:
    original = next((it for it in file.sweeps if set(sweep.numbers) & set(it.numbers)), None)
    if original is None or original.start > sweep.start + _ROUNDING_OF_TIMES:
        raise _refusal("it has a sweep that its file does not have")
    if len({tuple(moment.range_m[:2]) for moment in original.moments.values()}) > 1:
        raise _refusal("the moments of one of its sweeps have different gates, but share one range")
    return original


def _source(name: str, kind: tuple[str, ...], original: Sweep) -> str | None:
    """A new variable takes the gaps of the file's own reflectivity or velocity."""
    return name if name in original.moments else find(original, None, kind)


def _checked(sweep: Sweep, name: str, kind: tuple[str, ...], original: Sweep) -> Sweep:
    """The sweep with the file's directions, and with the file's gaps in the moment `name`."""
    # xradar leaves out the Nyquist velocity of most formats.
    if lacks_nyquist := not sweep.states_nyquist:
        sweep = replace(sweep, nyquist_m_s=original.greatest_nyquist_m_s)
    if (source := _source(name, kind, original)) is None:
        return replace(sweep, moments=sweep.moments | {name: _added(sweep, name, kind)})
    moment, stored = sweep.moments[name], original.moments[source]
    if source == name:
        _require_packing(name, moment, stored)
    values = moment.decode()
    has_data = np.asarray(np.isfinite(values.measured).any(axis=1))
    rays = _rays(sweep, original, has_data)
    if lacks_nyquist and kind is VELOCITY and np.ndim(original.nyquist_m_s):
        sweep = replace(sweep, nyquist_m_s=np.take(original.nyquist_m_s, rays))
    return replace(
        sweep,
        azimuth=np.where(has_data, original.azimuth[rays], sweep.azimuth),
        elevation=np.where(has_data, original.elevation[rays], sweep.elevation),
        moments=sweep.moments
        | {name: _with_gaps(name, moment, values, stored, rays, source == name)},
    )


def _added(sweep: Sweep, name: str, kind: tuple[str, ...]) -> Moment:
    """A quantity that the file lacks. Only its own gaps, and those of its kind, can be used."""
    values = sweep.moments[name].decode()
    for alike in sweep.moments.keys() & kind:
        values.measured[np.isnan(sweep.moments[alike].decode().measured)] = np.nan
    if not np.isnan(values.measured).any():
        raise _refusal(f"neither {name} nor its file says which of its gates are empty")
    return replace(sweep.moments[name], decode=lambda: values)


def _require_no_code(sweep: Sweep, name: str, others: list[str]) -> None:
    """A quantity from another tree may have NaN for one of its codes, and a value for the other."""
    moment = sweep.moments[name]
    for other in others:
        in_gaps = moment.decode().measured[np.isnan(sweep.moments[other].at(moment.range_m)[0])]
        _, counts = np.unique(in_gaps[np.isfinite(in_gaps)], return_counts=True)
        if counts.max(initial=0) > max(counts.sum() / 2, len(in_gaps) / 10):
            raise InvalidError(
                f"Cannot read this DataTree: {name}, which its file lacks, has one value in many "
                "gates that seem to be empty. Set those to NaN, or take it from a tree of "
                "`stratus.radar.open_volume`."
            )


def _rays(sweep: Sweep, original: Sweep, has_data: NDArray[np.bool_]) -> NDArray[np.intp]:
    """The file's ray for each ray that has data. Rays with one direction are paired in order."""
    steps = np.hypot(signed(np.diff(original.azimuth)), signed(np.diff(original.elevation)))
    limit = max(_MAX_TURN * np.nanmedian(steps) if len(steps) else 0, _ROUNDING_DEGREES)
    apart = np.hypot(
        signed(sweep.azimuth[:, None] - original.azimuth),
        signed(sweep.elevation[:, None] - original.elevation),
    )
    apart[np.isnan(apart)] = np.inf
    rays = apart.argmin(axis=1)
    for ray in np.flatnonzero(has_data):
        rays[ray] = nearest = apart[ray].argmin()
        if apart[ray, nearest] > limit:
            raise _refusal("its rays do not point where its file says that they do")
        apart[:, nearest] = np.inf
    return rays


def _require_packing(name: str, moment: Moment, stored: Moment) -> None:
    if (
        moment.packing
        and stored.packing
        and not np.allclose(moment.packing[:2], stored.packing[:2])
    ):
        raise _refusal(f"{name} was not unpacked with the gain and the offset of its file")


def _with_gaps(
    name: str, moment: Moment, values: Values, stored: Moment, rays: NDArray[np.intp], is_own: bool
) -> Moment:
    """The moment without its file's codes. It `is_own` if the file has it by this name."""
    # xradar pads a short moment with empty gates, as far as the longest of its sweep.
    range_m = moment.range_m[moment.range_m < stored.range_m[-1] + _ROUNDING_M]
    nearest = stored.range_m[np.searchsorted(stored.range_m, range_m - _ROUNDING_M)]
    if (abs(nearest - range_m) > _ROUNDING_M).any():
        raise _refusal(f"the gates of {name} do not lie where its file says that they do")
    measured, folded, clear = stored.at(moment.range_m)
    is_empty = np.isnan(measured)[rays]
    if stored.packing and stored.packing.is_masked_by_xradar:
        is_filled = is_empty & ~(folded | clear)[rays] & np.isfinite(values.measured)
        if len(np.unique(values.measured[is_filled])) > 1:
            is_empty &= ~is_filled
        elif is_filled.any() and is_own:
            raise _refusal(f"{name} has one value in its file's gaps, which may be a code")
    values.measured[is_empty] = np.nan
    return replace(moment, decode=lambda: Values(values.measured, folded[rays], clear[rays]))


def _refusal(reason: str) -> InvalidError:
    return InvalidError(
        f"Cannot read this DataTree: {reason}. Give the file's path, or open the file with "
        "`stratus.radar.open_volume` and change that tree."
    )
