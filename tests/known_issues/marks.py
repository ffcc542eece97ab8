"""Marks a test as showing an open bug, so that it is expected to fail for that bug alone."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Literal

import pytest

Harm = Literal["lost data", "wrong answer", "crash or hang", "security", "other"]


class DefectError(Exception):
    """A test reached the state that it stages, and its bug showed."""


def open_bug(harm: Harm, promises: str, *, by_timing: bool = False) -> Callable:
    """Expects a `DefectError`, and no other failure. With `by_timing` the test may also pass."""
    expected = pytest.mark.xfail(
        reason=f"{harm}, {promises}", strict=not by_timing, raises=DefectError
    )
    return lambda test: pytest.mark.known_issue(expected(test))


@contextmanager
def defect(symptom: type[BaseException] = AssertionError, match: str = "") -> Iterator[None]:
    """Surrounds the one check that the bug fails, with an error of the type `symptom`."""
    try:
        yield
    except symptom as error:
        if not re.search(match, str(error)):
            raise
        raise DefectError(str(error)) from error
