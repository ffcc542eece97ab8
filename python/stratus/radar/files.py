"""Tells a radar file's format from its content, and explains why one cannot be read."""

import bz2
import gzip
import os
import re
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from stratus.errors import InvalidError
from stratus.radar.formats import cfradial, furuno, gamic, hdf5, iris, nexrad, odim, rainbow, uf
from stratus.radar.formats.odim_codes import Undetect
from stratus.radar.volume import Volume

_READ = "NEXRAD Level II, CfRadial, ODIM, IRIS, GAMIC, Rainbow, Furuno and UF"
_UNPACKERS: dict[bytes, Any] = {b"BZh": bz2.open, b"\x1f\x8b\x08": gzip.open}
_HEAD_BYTES = 512
_HDF5, _NETCDF = "HDF5", "NetCDF"
#: How the files of each format begin. Those that have no reader are refused by name.
_SIGNATURES = {
    _HDF5: rb"\x89HDF",
    _NETCDF: rb"CDF[\x01\x02\x05]",
    "NEXRAD Level II": rb"AR2V|ARCHIVE2",
    "IRIS": rb"\x1b\x00.{10}\x1a\x00",
    "Rainbow": rb"(<\?xml[^>]*>)?\s*<volume",
    "Furuno": rb"\x50\x00[\x03\x67]\x00|\x9c\x00\x0a\x00",
    "UF": uf.SIGNATURE,
    "NEXRAD Level III": rb".{0,16}(SDUS|NXUS)\d\d ",
    "a NEXRAD chunk without the start of its volume": rb".{4}BZh\d1AY&SY",
    "DataMet, or another tar archive": rb".{257}ustar",
    "Halo Photonics lidar": rb"Filename:.*System ID:",
    "Metek MRR": rb"MRR ",
    "BUFR": rb"BUFR",
}
_READERS: dict[str, Callable[[Any], Volume]] = {
    "NEXRAD Level II": nexrad.read,
    "IRIS": iris.read,
    "Rainbow": rainbow.read,
    "Furuno": furuno.read,
    "UF": uf.read,
    "GAMIC": gamic.read,
    "CfRadial": cfradial.read,
}


@dataclass(frozen=True)
class Stated:
    """What a user says of a file that cannot say it itself. `read` describes each."""

    partial: bool = False
    whole: bool = False
    sweeps: int | None = None
    undetect: Undetect = "usual"


@contextmanager
def opened(path: str | os.PathLike[str], stated: Stated) -> Iterator[Volume]:
    """A file's volume. Moments are decoded within the block, so damage may show only there."""
    kind: str = "a radar volume"
    try:
        with ExitStack() as stack:
            if Path(path).is_dir():
                kind = "CfRadial in Zarr"
                volume = cfradial.read(stack.enter_context(cfradial.opened(Path(path))))
            else:
                kind, content = _content(Path(path))
                kind, source = _container(kind, content, stack)
                volume = (
                    odim.read(source, stated.undetect) if kind == "ODIM" else _READERS[kind](source)
                )
            if not any(sweep.moments for sweep in volume.sweeps):
                raise NotImplementedError("it holds no sweeps of rays and gates")
            if not stated.partial:
                _require_whole(Path(path), volume, stated)
            yield volume
    except InvalidError:
        raise
    except ImportError as error:
        raise InvalidError(f'{path} needs {error.name}: install "stratus-sim[radar]".') from error
    except (FileNotFoundError, PermissionError, NotImplementedError) as error:
        raise InvalidError(f"Cannot read {path} as {kind}: {error}.") from error
    except Exception as error:  # Each library reports damage in its own ways.
        raise InvalidError(
            f"Cannot read {path} as {kind}, since it is damaged or cut short: {error}."
        ) from error


def _require_whole(path: Path, volume: Volume, stated: Stated) -> None:
    count = len({sweep.numbers for sweep in volume.sweeps})
    if volume.lacking or count < (stated.sweeps or 0):
        lacking = volume.lacking or f"{(stated.sweeps or 0) - count} of its {stated.sweeps} sweeps"
        raise InvalidError(
            f"{path} lacks {lacking}, so it is incomplete or still being written. "
            "To take the rays that it has, give `radar.read` the option `partial=True`."
        )
    # A compressed file marks its own end.
    if volume.is_open_ended and not (stated.whole or stated.sweeps or _unpacker(path)):
        raise InvalidError(
            f"Nothing shows whether {path} is whole, since uncompressed UF does not mark its end. "
            f"If it is, give `whole=True` or `sweeps={count}`; `--radar-whole` to `stratus run`; "
            "or `--renamed` to the service, and have each file renamed once it is written."
        )


def is_open_ended(path: Path) -> bool:
    """Whether a file, once it is unpacked, has a format that does not mark its end."""
    with (_unpacker(path) or open)(path, "rb") as file:
        return bool(re.match(uf.SIGNATURE, file.read(_HEAD_BYTES), re.S))


def _unpacker(path: Path) -> Any:
    with path.open("rb") as file:
        return _UNPACKERS.get(file.read(3))


def _content(path: Path) -> tuple[str, bytes]:
    """Readers get bytes, so no library keeps the file open or shares it with the user's code."""
    with (_unpacker(path) or open)(path, "rb") as file:
        head = file.read(_HEAD_BYTES)
        kind = next((it for it, start in _SIGNATURES.items() if re.match(start, head, re.S)), None)
        if not head:
            raise InvalidError(f"{path} is empty.")
        if kind is None:
            raise InvalidError(
                f"{path} is not a radar volume in a format that is read: {_READ}. "
                "Convert a volume of another format to CfRadial."
            )
        if kind not in (*_READERS, _HDF5, _NETCDF):
            raise InvalidError(f"{path} is {kind}, which is not read. The formats are {_READ}.")
        return kind, head + file.read()


def _container(kind: str, content: bytes, stack: ExitStack) -> tuple[str, Any]:
    """Opens HDF5 or NetCDF, and tells the format inside by its groups."""
    if kind == _HDF5:
        file = stack.enter_context(hdf5.opened(content))
        for name, prefix in ("ODIM", "dataset"), ("GAMIC", "scan"):
            if "what" in file and hdf5.numbered(file, prefix):
                return name, file
    if kind in (_HDF5, _NETCDF):
        return "CfRadial", stack.enter_context(cfradial.opened(content))
    return kind, content
