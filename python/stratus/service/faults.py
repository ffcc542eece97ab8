"""Tells an input's own fault from a fault of the machine that reads it."""

import errno

from stratus.errors import Error

#: Libraries also give these for damaged contents, or for a part that a store lacks.
_OF_CONTENTS = errno.EINVAL, errno.ENOENT, errno.EISDIR, errno.ENOTDIR, errno.EOVERFLOW


class NotNowError(Error):
    """An input cannot be used now, through no fault of its own."""


def is_the_machines(error: BaseException | None) -> bool:
    """Whether an error, or any that led to it, came from a disk, the memory or the installation."""
    while error:
        if isinstance(error, MemoryError | ImportError):
            return True
        if isinstance(error, OSError) and error.errno in errno.errorcode.keys() - _OF_CONTENTS:
            return True
        error = error.__cause__ or error.__context__
    return False
