"""The observation files of JEDI and DART as tables, and their departures from an ensemble.

    table = stratus.observations.read("obs_seq.out")
    sim.observe(table, id="noon", invalid="drop")
    sim.run(until=1)
    stratus.observations.write(stratus.observations.departures(sim, table), "obs_seq.final")

A table is a DataFrame with a row for each value. Its columns are `kind`, `time`, `latitude`,
`longitude`, `value` and `variance`, and whichever others the file has.
"""

from typing import Any, Literal

import pandas as pd

from stratus.durable import replacing
from stratus.errors import InvalidError
from stratus.folder import StrPath, local_path
from stratus.observations import beams, ioda, obs_seq
from stratus.observations.departures import departures
from stratus.observations.tables import as_frame, dates, with_usual_columns, with_wind_directions

__all__ = ["departures", "read", "write"]

_NETCDF_STARTS = (b"\x89HDF", b"CDF")
_NETCDF_SUFFIXES = (".nc", ".nc4", ".h5", ".hdf", ".hdf5", ".ioda")


def read(
    path: StrPath,
    *,
    units: Literal["SI", "file"] | None = None,
    azimuths: Literal["north", "east"] | None = None,
    folded: Literal["raise", "keep"] = "raise",
) -> pd.DataFrame:
    """Reads an IODA file, or one of DART's observation sequences as text or binary.

    Args:
        units: Whether IODA's values in units such as degC or hPa are converted to K and Pa, or
            stay as the file has them. Such a file needs one or the other.
        azimuths: Where IODA's azimuths count from, if no position of the radar shows that.
        folded: What becomes of a file whose radial velocities show folds.
    """
    for name, given, choices in (
        ("units", units or "SI", ("SI", "file")),
        ("azimuths", azimuths or "north", ("north", "east")),
        ("folded", folded, ("raise", "keep")),
    ):
        if given not in choices:
            raise InvalidError(f"`{name}` is {choices[0]!r} or {choices[1]!r}, not {given!r}.")
    file = local_path(path)
    try:
        with file.open("rb") as stream:
            is_netcdf = stream.read(4).startswith(_NETCDF_STARTS)
        rows = ioda.read(file, units, azimuths) if is_netcdf else obs_seq.read(file)
        if folded == "raise":
            beams.require_unfolded(rows)
        return with_wind_directions(rows)
    except (OSError, RuntimeError, ValueError) as error:
        raise InvalidError(f"Cannot read {path}: {error}") from error


def write(table: Any, path: StrPath, format: Literal["ioda", "obs_seq"] | None = None) -> None:
    """Writes a table, with its departures if it has them. The file appears whole or not at all.

    Args:
        format: The default is "ioda" for a name that ends like a NetCDF or HDF5 file's, and
            otherwise "obs_seq".
    """
    file, frame = local_path(path), with_usual_columns(as_frame(table))
    format = format or ("ioda" if file.suffix.lower() in _NETCDF_SUFFIXES else "obs_seq")
    if format not in ("ioda", "obs_seq"):
        raise InvalidError(f'`format` is "ioda" or "obs_seq", not {format!r}.')
    for name in "kind", "time", "latitude", "longitude", "value", "variance":
        if name not in frame:
            raise InvalidError(f"The table has no column `{name}`. It has {list(frame)}.")
        if name not in ("value", "variance") and (is_missing := frame[name].isna()).any():
            raise InvalidError(f"In row {is_missing.argmax()}, `{name}` is missing.")
    try:
        frame = frame.assign(time=dates(frame))
        with replacing([file]) as (draft,):
            (ioda if format == "ioda" else obs_seq).write(frame, draft)
    except (OSError, RuntimeError, ValueError) as error:
        raise InvalidError(f"Cannot write {path}: {error}") from error
