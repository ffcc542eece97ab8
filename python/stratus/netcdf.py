"""Opens NetCDF files with the optional package netCDF4."""

import importlib.util
from pathlib import Path
from typing import Any

from stratus.errors import InvalidError


def open_netcdf(path: Path, mode: Any = "r") -> Any:
    """A `netCDF4.Dataset`."""
    if importlib.util.find_spec("netCDF4") is None:
        raise InvalidError(f"{path} is NetCDF, which needs `pip install netcdf4`.")
    import netCDF4

    return netCDF4.Dataset(path, mode)
