"""Turns what a caller says of iterations, such as a tag, a time or a slice, into numbers."""

import contextlib
import operator
from collections.abc import Mapping
from numbers import Integral
from typing import Any

from stratus.errors import InvalidError
from stratus.time_axis import TimeAxis, is_time, locate, scalar


def whole(iteration: Any) -> int:
    """The number of a commit."""
    with contextlib.suppress(TypeError):
        if (number := operator.index(scalar(iteration))) >= 0:
            return number
    raise InvalidError(f"An iteration is a whole number from 0 up, not {iteration!r}.")


def positive(name: str, count: Any) -> int:
    """The argument `name`, which counts from 1."""
    with contextlib.suppress(TypeError):
        if (number := operator.index(scalar(count))) >= 1:
            return number
    raise InvalidError(f"`{name}` is a whole number from 1 up, not {count!r}.")


def commit_at(when: Any, axis: TimeAxis | None) -> int:
    """The commit that has this number, or exactly this time."""
    if not is_time(when):
        return whole(when)
    iteration, is_exact = locate(axis, when)
    if not is_exact or iteration < 0:
        raise InvalidError(f"No commit has the time {when}; the next is {max(iteration, 0)}.")
    return iteration


def first_iteration(at: Any, axis: TimeAxis | None) -> int:
    """The iteration with this number, or the one that ends at or next after this time."""
    if not is_time(at):
        return positive("at", at)
    if (iteration := locate(axis, at)[0]) < 1:
        raise InvalidError(f"`at` is {at}, which is not after the simulation's start.")
    return iteration


def sliced(many: slice, status: Mapping[str, Any], axis: TimeAxis | None) -> range:
    """The commits that a slice selects. `status` is the simulation's."""
    step, end = positive("step", 1 if many.step is None else many.step), status["committed"] + 1

    def bound(given: Any, is_stop: bool) -> int:
        if isinstance(given, str) and given in status["tags"]:
            raise InvalidError(
                f"{given!r} is a tag, but the bounds of a slice are numbers or times. Give its "
                f"commit, {status['tags'][given]}, or a time that is not text."
            )
        if is_time(given):
            # As in xarray, a slice of times includes its end.
            iteration, is_exact = locate(axis, given)
            return max(iteration + (is_stop and is_exact), 0)
        is_from_end = isinstance(given, Integral) and int(given) < 0
        return max(end + int(given), 0) if is_from_end else whole(given)

    if many.start is None:
        is_kept = status["keep_every"] and step % status["keep_every"] == 0
        start = -(-status["first" if is_kept else "oldest"] // step) * step
    else:
        start = bound(many.start, False)
    # A fork has no commits before its first.
    start += max(-((start - status["first"]) // step), 0) * step
    return range(start, end if many.stop is None else min(bound(many.stop, True), end), step)
