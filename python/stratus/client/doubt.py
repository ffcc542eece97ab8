"""Marks what comes from commits that a faulty machine may have computed wrongly."""

import warnings
from collections.abc import Iterable, Mapping
from typing import Any

from stratus.errors import DoubtfulCommitWarning

#: A response has this header, with the reason, if it comes from a commit that is in doubt.
HEADER = "stratus-doubt"


def warn_of_doubt(headers: Mapping[str, str]) -> None:
    """Warns if a response with these headers is in doubt. Every response passes through here."""
    if message := headers.get(HEADER):
        warnings.warn(message, DoubtfulCommitWarning, stacklevel=2)


def doubt_attributes(status: dict[str, Any], iterations: Iterable[int]) -> dict[str, str]:
    """The attribute that says so, if any of these commits is in doubt."""
    if not (doubt := status["doubt"]) or all(it < doubt["first"] for it in iterations):
        return {}
    return {"stratus_doubt": f"Commits from {doubt['first']} on may be wrong: {doubt['reason']}."}
