"""Opens NetCDF files with the optional package netCDF4, for one thread at a time."""

import contextlib
import importlib.util
import math
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

from stratus.errors import InvalidError

#: The size of each of the classic format's types, by its number.
_TYPE_BYTES = dict(enumerate((1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8), 1))


class _LibraryLock:
    """The lock under which xarray reads NetCDF, made reentrant.

    Its holder must not read a Dataset that was opened without `lock=LOCK`.
    """

    def __init__(self) -> None:
        #: Held alone, it keeps out the rest of this package, and lets xarray lock its own reads.
        self.own = threading.RLock()
        self._depth = 0

    def acquire(self, blocking: bool = True) -> bool:
        from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

        if not self.own.acquire(blocking):
            return False
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.own.release)
            if not (self._depth or NETCDF4_PYTHON_LOCK.acquire(blocking)):
                return False
            on_failure.pop_all()
        self._depth += 1
        return True

    def release(self) -> None:
        from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

        self._depth -= 1
        if not self._depth:
            NETCDF4_PYTHON_LOCK.release()
        self.own.release()

    def __enter__(self) -> None:
        self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def __reduce__(self) -> str:
        return "LOCK"


#: The library is not thread-safe, even for different files. Every call of it needs this lock.
LOCK = _LibraryLock()
# A child must not inherit it from another thread.
os.register_at_fork(
    before=LOCK.own.acquire, after_in_parent=LOCK.own.release, after_in_child=LOCK.own.release
)


@contextlib.contextmanager
def open_netcdf(path: Path, mode: Any = "r") -> Iterator[Any]:
    """A `netCDF4.Dataset`. No other thread uses the library until the block ends."""
    with LOCK, open_under_lock(path, mode) as file:
        yield file


def open_under_lock(path: Path, mode: Any) -> Any:
    """A `netCDF4.Dataset`, for a caller that holds `LOCK` now and whenever it uses the file."""
    if importlib.util.find_spec("netCDF4") is None:
        raise InvalidError(f"{path} is NetCDF, which needs `pip install netcdf4`.")
    import netCDF4

    if mode != "w":
        require_whole(path)
    return netCDF4.Dataset(path, mode)


def require_whole(path: Path) -> None:
    """Raises `ValueError` if a classic file is cut short. The library would read zeros there."""
    with path.open("rb") as file:
        if (magic := file.read(4)) not in (b"CDF\x01", b"CDF\x02", b"CDF\x05"):
            return
        try:
            end = _Header(file, magic[3]).end_of_data()
        except (LookupError, OverflowError) as error:
            raise ValueError("its header is damaged") from error
        if (size := file.seek(0, os.SEEK_END)) < end:
            raise ValueError(f"it is cut short, at {size:,} of its {end:,} bytes")


def require_whole_source(dataset: Any) -> None:
    """Raises if xarray opened this from a classic file that is cut short."""
    source = (
        dataset.encoding.get("source")
        if hasattr(dataset, "dims") and hasattr(dataset, "encoding")
        else None
    )
    try:
        if isinstance(source, str) and os.access(source, os.R_OK) and Path(source).is_file():
            require_whole(Path(source))
    except ValueError as error:
        raise InvalidError(f"Cannot read {source}: {error}.") from error


class _Header:
    """The header of a classic file, of version 1, 2 or 5. The library does not give its offsets."""

    def __init__(self, file: BinaryIO, version: int) -> None:
        self._file = file
        self._count_bytes, self._offset_bytes = 8 if version == 5 else 4, 4 if version == 1 else 8

    def end_of_data(self) -> int:
        records = self._number()
        lengths = [self._number() for _ in self._named_items()]
        self._skip_attributes()
        fixed, recorded = list[tuple[int, int]](), list[tuple[int, int]]()
        for _ in self._named_items():
            shape = [lengths[self._number()] for _ in range(self._number())]
            self._skip_attributes()
            size = _TYPE_BYTES[self._number(4)] * math.prod(filter(None, shape))
            self._number()
            (recorded if 0 in shape else fixed).append((self._number(self._offset_bytes), size))
        ends = [start + size for start, size in fixed]
        # A stream has all ones for its number of records.
        if 0 < records < 256**self._count_bytes - 1:
            stride = sum(size + (-size % 4 if len(recorded) > 1 else 0) for _, size in recorded)
            ends += [start + (records - 1) * stride + size for start, size in recorded]
        return max(ends, default=0)

    def _number(self, size: int = 0) -> int:
        size = size or self._count_bytes
        if len(content := self._file.read(size)) < size:
            raise ValueError("it is cut short, within its header")
        return int.from_bytes(content)

    def _skip(self, size: int) -> None:
        self._file.seek(size + -size % 4, os.SEEK_CUR)

    def _named_items(self) -> Iterator[None]:
        """Goes through a list, and stops after each item's name."""
        self._number(4)
        for _ in range(self._number()):
            self._skip(self._number())
            yield

    def _skip_attributes(self) -> None:
        for _ in self._named_items():
            self._skip(_TYPE_BYTES[self._number(4)] * self._number())
