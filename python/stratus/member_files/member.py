"""What the files of all forecast models have in common: variables, which may be staggered."""

import contextlib
import hashlib
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple, Self

import numpy as np

from stratus.errors import InvalidError
from stratus.member_files import storing
from stratus.member_files.changes import Changes

#: Beside a staggered variable, the variable with this ending has the analysis that it was given.
ANALYSIS = "_ANALYSIS"
#: The attribute of that record with a hash of the faces. Once they change, it no longer holds.
FACES = "stratus_faces"


class Variable(NamedTuple):
    """A variable of one member, with NaN where it is missing."""

    name: str
    values: np.ndarray
    staggered: list[int]
    #: The step between the values that it can hold, if they are stored as integers.
    quantum: float
    #: The analysis that its faces stand for, if they have not changed since it was written.
    analysis: np.ndarray | None = None
    #: What files of storage format 9's time have instead: a hash of that analysis and the faces.
    mark: str | None = None

    def centred(self) -> np.ndarray:
        """The values at the cells' centres."""
        return midpoints(self.values, self.staggered) if self.analysis is None else self.analysis


class Member:
    """An open file. Whoever uses it holds `netcdf.LOCK`. Its arrays have the levels first."""

    #: The length of each axis of a field.
    sizes: dict[str, int]
    #: The level with which a field of the surface is analysed, if that is known.
    ground: int | None = 0

    def __init__(self, file: Any) -> None:
        self.file, self.changes = file, Changes()
        file.set_always_mask(False)

    def has(self, name: str) -> bool:
        """Whether the file gives a field."""
        return name in self.file.variables

    def staggered(self, name: str) -> list[int]:
        """The axes along which a variable lies on the cells' faces."""
        raise NotImplementedError

    def finish(self, old: Self, analysed: Collection[str]) -> None:
        """Updates the variables that follow from the analysed ones. `old` is the source."""
        raise NotImplementedError

    def _values(self, name: str) -> np.ndarray:
        raise NotImplementedError

    def _as_stored(self, name: str, values: np.ndarray) -> np.ndarray:
        """The inverse of `_values`, but for axes of length 1."""
        return values

    def _centred_dimensions(self, name: str) -> list[str]:
        """The dimensions that a staggered variable would have at the centres."""
        raise NotImplementedError

    def variable(self, name: str) -> Variable:
        """Reads a variable."""
        found = self.unmarked(name)
        if (analysis := self._recorded(name, found.values)) is not None:
            return found._replace(analysis=analysis)
        return found._replace(mark=getattr(self.file[name], "stratus_analysis", None))

    def unmarked(self, name: str) -> Variable:
        """Reads a variable, without the analysis that it stands for."""
        values, staggered = self._values(name), self.staggered(name)
        return Variable(name, values, staggered, storing.quantum(self.file[name]))

    def centred(self, name: str) -> np.ndarray:
        """A variable at the cells' centres."""
        return self.variable(name).centred()

    def store(self, new: Variable, is_changed: np.ndarray) -> None:
        """Writes some values of a variable, and the analysis that they stand for."""
        values, is_changed = (self._as_stored(new.name, it) for it in (new.values, is_changed))
        held = storing.store(self.file[new.name], values, is_changed, self.changes)
        if new.analysis is not None:
            held = held if values is new.values else self._values(new.name)
            self._record(new.name, new.analysis, new.name, held)

    def _recorded(self, name: str, faces: np.ndarray) -> np.ndarray | None:
        """The last analysis of a field, if these are still the faces that it gave."""
        record = self.file.variables.get(name + ANALYSIS)
        holds = hasattr(record, FACES) and getattr(record, FACES) == _digest(faces)
        return self._values(name + ANALYSIS) if holds else None

    def _record(self, name: str, analysis: np.ndarray, staggered: str, faces: np.ndarray) -> None:
        if (record := name + ANALYSIS) not in self.file.variables:
            dtype = np.result_type(self.file[staggered].dtype, "f4")
            self.file.createVariable(record, dtype, self._centred_dimensions(staggered))
        about = {"description": f"The last analysis of {name}, at the centres"}
        self.file[record].setncatts(attributes := about | {FACES: _digest(faces)})
        self.changes.note_attributes(record, attributes)
        storing.replace(self.file[record], self._as_stored(record, analysis), self.changes)


def _digest(values: np.ndarray) -> str:
    return hashlib.sha256(np.ascontiguousarray(values).data).hexdigest()[:16]


def midpoints(values: np.ndarray, axes: list[int]) -> np.ndarray:
    """The means of neighbouring values along each of these axes."""
    for axis in axes:
        along = np.moveaxis(values, axis, 0)
        values = np.moveaxis((along[1:] + along[:-1]) / 2, 0, axis)
    return values


@contextlib.contextmanager
def labelled(label: str) -> Iterator[None]:
    """Any error about a file begins with `label`."""
    try:
        yield
    except (AttributeError, OSError, RuntimeError, ValueError) as error:
        raise InvalidError(f"{label}: {str(error).rstrip('.')}.") from error
