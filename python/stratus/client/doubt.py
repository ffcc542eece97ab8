"""Warns of values from commits that a faulty machine may have computed."""

import warnings
from collections.abc import Iterable
from typing import Any

from stratus.errors import DoubtfulCommitWarning

#: A response has this header if it was computed from a commit that is in doubt.
HEADER = "stratus-doubt"


def doubt_attributes(status: dict[str, Any], iterations: Iterable[int]) -> dict[str, str]:
    """Warns if any of these commits is in doubt, and gives the attribute that says so."""
    if not (doubt := status["doubt"]) or all(it < doubt["first"] for it in iterations):
        return {}
    message = f"Commits from {doubt['first']} on may be wrong: {doubt['reason']}."
    warnings.warn(message, DoubtfulCommitWarning, stacklevel=3)
    return {"stratus_doubt": message}
