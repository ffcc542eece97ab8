"""Everything that Stratus raises. Each message says what was wrong and what to do."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any


class Error(Exception):
    """The base of every error that Stratus raises."""

    #: The cause that a node named, if any, such as "send_smaller".
    code: str | None = None

    def __str__(self) -> str:
        """A message that quotes another library's error also gives the causes of that error."""
        text, cause, seen = super().__str__(), self.__cause__, set()
        if cause is None or isinstance(cause, Error) or not str(cause) or str(cause) not in text:
            return text
        while cause is not None and id(cause) not in seen:
            seen.add(id(cause))
            if str(cause) not in text:
                text += f" (caused by {type(cause).__name__}: {cause})"
            cause = cause.__cause__
        return text


class ModelError(Error):
    """A model is declared wrongly, does not compile, or failed while it ran."""


class CrossCheckWarning(UserWarning):
    """The compiled model could not be compared with plain Python."""


class DoubtfulCommitWarning(UserWarning):
    """A commit may have wrong cells, because a machine that computed it has proved faulty."""


class RoundingWarning(UserWarning):
    """Rounding values to a `Sum`'s quantum changes some cell by more than 0.1%."""


class SkippedFilesWarning(UserWarning):
    """Some of a folder's files were not taken as observations. The message names each."""


class SpeedWarning(UserWarning):
    """A line of a model makes it several times slower than it need be."""


class InvalidError(Error, ValueError):
    """An argument or a batch was refused whole. Nothing changed."""

    #: For a batch: each `reason`, with its `column`, the number of `rows` and the `first_row`.
    reasons: Sequence[dict[str, Any]] = ()


class ConflictError(Error):
    """A name or a batch id is already in use for something else. Nothing changed."""

    #: For `ingest`: the files that `if_equal` must name.
    files: Sequence[Path] = ()


class NotFoundError(Error, LookupError):
    """There is no such simulation, iteration, tag, token or node."""


class ExpiredError(Error):
    """The iteration was committed, but is older than its simulation's retention."""


class AccessError(Error):
    """The token is missing or revoked, or does not allow this."""


class CapacityError(Error):
    """The cluster has too little memory or disk for this, or the user's quota is used up."""


class CancelledError(Error):
    """Someone cancelled the run. The simulation keeps its commits, and `run` carries on."""


class UnavailableError(Error):
    """No node could answer in time. The call may have taken effect, and is safe to repeat."""


class LaunchError(Error):
    """Nodes could not be started or stopped."""
