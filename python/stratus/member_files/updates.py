"""What an analysis at the cells' centres means for the variables of a member's file."""

import hashlib
from collections.abc import Collection, Sequence

import numpy as np

from stratus.member_files.member import Member, Variable, midpoints

#: WRF's temperatures are differences from this.
_BASE_K = 300
#: The gas constant of water vapour over that of dry air, as WRF has them.
_RV_OVER_RD = 461.6 / 287


class FixedFaces:
    """Finds which faces of a staggered variable an analysis must not change.

    They are the ground, and each face on which the members agree though they differ in a cell
    beside it. The change of such a cell belongs to its other face.
    """

    def __init__(self, first: Variable) -> None:
        self._first, self._differs = first, np.zeros(first.values.shape, bool)

    def add(self, other: Variable) -> None:
        """Takes the same variable of one more member."""
        first = self._first
        self._differs |= abs(other.values - first.values) > (first.quantum + other.quantum) / 2

    def found(self) -> np.ndarray:
        """Whether each face is fixed."""
        is_fixed = np.zeros_like(differs := self._differs)
        for axis in self._first.staggered:
            along, beside = np.moveaxis(is_fixed, axis, 0), np.moveaxis(differs, axis, 0)
            along[1:] |= beside[:-1]
            along[:-1] |= beside[1:]
        is_fixed &= ~differs
        is_fixed[0] |= self._first.name == "PH"
        return is_fixed


def updated(
    old: Variable,
    analysis: np.ndarray,
    is_fixed: np.ndarray | None,
    periodic: Sequence[bool],
    ground: int | None,
) -> tuple[Variable, np.ndarray] | None:
    """The variable with the analysis, and which of its values that changes, if any."""
    # A field of the surface is analysed with the lowest level.
    if old.values.ndim < analysis.ndim and ground is None:
        raise ValueError(
            f"{old.name} is written from the lowest level, but nothing says which that is. Give "
            "the files' coordinate of levels the attribute `positive`"
        )
    new = analysis[ground] if old.values.ndim < analysis.ndim else analysis
    centres = None
    if old.staggered and old.analysis is None and old.mark and old.mark == _mark(new, old.values):
        return old._replace(analysis=new), np.zeros(old.values.shape, bool)
    if old.staggered:
        centres, new = new, _change_at_faces(old, new, periodic)
        new[is_fixed] = 0
        new += old.values
        new = new.astype(np.result_type(old.values, "f4"), copy=False)
    is_changed = np.isfinite(new) & (new != old.values.astype(new.dtype, copy=False))
    return (old._replace(values=new, analysis=centres), is_changed) if is_changed.any() else None


def _mark(analysis: np.ndarray, faces: np.ndarray) -> str:
    digest = hashlib.sha256(np.ascontiguousarray(analysis).data)
    digest.update(np.ascontiguousarray(faces).data)
    return digest.hexdigest()[:16]


def _change_at_faces(old: Variable, analysis: np.ndarray, periodic: Sequence[bool]) -> np.ndarray:
    kind = np.result_type(analysis, old.values, "f4")
    change = midpoints(old.values, old.staggered).astype(analysis.dtype, copy=False)
    change = np.subtract(analysis, change, dtype=kind)
    if old.analysis is not None:
        # A state that came through a Dataset began from the midpoints, whatever the file records.
        is_kept = (change == 0) | (analysis.astype(old.analysis.dtype, copy=False) == old.analysis)
        np.subtract(analysis, old.analysis.astype(analysis.dtype, copy=False), out=change)
        change[is_kept] = 0
    change[~np.isfinite(change)] = 0
    wraps = [False, *periodic][-change.ndim :]
    for axis in old.staggered:
        edges = [(int(it == axis),) * 2 for it in range(change.ndim)]
        change = np.pad(change, edges, "wrap" if wraps[axis] else "edge")
    return midpoints(change, old.staggered)


def match_temperatures(old: Member, new: Member, analysed: Collection[str]) -> None:
    """Gives the one of `T` and `THM` that was not analysed the change of the other.

    WRF 4 starts from `THM`, which is `T`, or with `USE_THETA_M` the moist potential temperature.
    """
    names = new.file.variables.keys()
    if not {"T", "THM"} <= names or {"T", "THM"} <= {*analysed}:
        return
    given, derived = ("THM", "T") if "THM" in analysed else ("T", "THM")
    # Each term is an offset and a power: THM + 300 is proportional to (T + 300) (QVAPOR + Rd / Rv).
    terms: dict[str, tuple[float, int]] = {given: (_BASE_K, 1)} if given in analysed else {}
    if "QVAPOR" in analysed and _is_moist(old):
        terms["QVAPOR"] = 1 / _RV_OVER_RD, 1 if derived == "THM" else -1
    if not terms:
        return
    target = old.variable(derived)
    ratio = np.ones(target.values.shape)
    for name, (offset, power) in terms.items():
        levels = zip(ratio, old.variable(name).values, new.variable(name).values, strict=True)
        for level, before, after in levels:
            level *= ((after.astype("f8") + offset) / (before.astype("f8") + offset)) ** power
    is_changed = ratio != 1
    for level, before in zip(ratio, target.values, strict=True):
        level[:] = level * (before.astype("f8") + _BASE_K) - _BASE_K
    if (is_changed := is_changed & np.isfinite(ratio)).any():
        new.store(target._replace(values=ratio), is_changed)


def _is_moist(member: Member) -> bool:
    if hasattr(member.file, "USE_THETA_M"):
        return bool(int(member.file.USE_THETA_M))
    return bool((abs(member.centred("THM") - member.centred("T")) > 0.01).any())
