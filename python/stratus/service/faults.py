"""Tells an input's own fault from a fault of the machine that reads it."""

import errno
from collections.abc import Callable
from typing import TypeVar

from stratus.client.batches import is_too_large
from stratus.client.refusals import NOT_A_NODE
from stratus.errors import ConflictError, Error, InvalidError

#: Libraries also give these for damaged contents, or for a part that a store lacks.
_OF_CONTENTS = errno.EINVAL, errno.ENOENT, errno.EISDIR, errno.ENOTDIR, errno.EOVERFLOW
#: Python has no class of error for this.
_NO_THREAD = "can't start new thread"

T = TypeVar("T")


class NotNowError(Error):
    """An input cannot be used now, through no fault of its own."""


class BadFileError(InvalidError):
    """A file's own name, date, bytes or rows were refused. No other error rejects a file."""


def confirmed(step: Callable[[], T], control: Callable[[], object]) -> T:
    """Takes a step on nothing but one file's name, bytes or rows, and again if that is refused.

    Raises `BadFileError` if it is refused twice, and each time the `control` then passes. That is a
    like step which needs nothing of the file.
    """

    def is_the_files(refusal: Error) -> bool:
        if is_the_machines(refusal) or is_too_large(refusal) or refusal.code == NOT_A_NODE:
            return False
        control()
        return True

    try:
        return step()
    except (InvalidError, ConflictError) as refusal:
        if not is_the_files(refusal):
            raise
    try:
        return step()
    except (InvalidError, ConflictError) as refusal:
        if not is_the_files(refusal) or isinstance(refusal, BadFileError):
            raise
        raise BadFileError(str(refusal)) from refusal


def is_the_machines(error: BaseException | None) -> bool:
    """Whether an error, or any that led to it, came from a disk, the memory or the installation."""
    while error:
        if isinstance(error, MemoryError | ImportError) or str(error) == _NO_THREAD:
            return True
        if isinstance(error, OSError) and error.errno in errno.errorcode.keys() - _OF_CONTENTS:
            return True
        error = error.__cause__ or error.__context__
    return False
