"""Writes products as CF NetCDF or Zarr. A file appears whole or not at all."""

import importlib.util
import json
import time
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from stratus import durable
from stratus.errors import ConflictError, InvalidError
from stratus.netcdf import LOCK, open_netcdf

#: The attribute that lists a file's products. Only a file that has it is ever replaced.
MARK = "stratus_products"
ENDINGS = (".nc", ".zarr")


def check_path(path: Path) -> None:
    """Raises unless products can be written under this name."""
    if path.suffix not in ENDINGS:
        raise InvalidError(f"{path} must end in .nc for NetCDF, or in .zarr.")
    if path.suffix == ".nc" and importlib.util.find_spec("netCDF4") is None:
        raise InvalidError("NetCDF needs `pip install netcdf4`. Zarr needs nothing.")


def write(products: xr.Dataset, path: Path, *, overwrite: bool = False) -> None:
    """Writes the result of `derive`. With `overwrite`, it replaces earlier products."""
    check_path(path)
    if path.exists() and not _holds_products(path):
        raise ConflictError(f"{path} holds something other than products. Choose another path.")
    if path.exists() and not overwrite:
        raise ConflictError(f"{path} exists. Choose another path, or overwrite it.")
    stated = {"Conventions": "CF-1.11", MARK: " ".join(map(str, products.data_vars))}
    labelled = products.assign_attrs(stated)
    old = path.with_name(f".{path.name}.{time.time_ns()}")
    with durable.replacing([path]) as (draft,):
        if path.suffix == ".nc":
            _write_netcdf(labelled, draft)
        else:
            with warnings.catch_warnings():
                # Consolidated metadata is an extension of Zarr v3, which xarray expects to find.
                warnings.filterwarnings("ignore", "Consolidated metadata")
                labelled.to_zarr(draft)
            if path.exists():
                # A folder cannot be renamed onto another.
                path.resolve().replace(old)
    durable.remove(old)


def _write_netcdf(products: xr.Dataset, path: Path) -> None:
    def storable(attributes: dict[Any, Any]) -> dict[Any, Any]:
        plain = str | int | float | list | np.generic | np.ndarray
        return {
            name: it if isinstance(it, plain) and not isinstance(it, bool) else json.dumps(it)
            for name, it in attributes.items()
        }

    products = products.copy()
    products.attrs = storable(products.attrs)
    for variable in products.variables.values():
        variable.attrs = storable(variable.attrs)
    packed = {name: {"zlib": True, "complevel": 1} for name, it in products.items() if it.ndim}
    with LOCK.own:
        products.to_netcdf(path, engine="netcdf4", encoding=packed)


def _holds_products(path: Path) -> bool:
    try:
        if path.is_dir():
            return MARK in json.loads((path / "zarr.json").read_text())["attributes"]
        with open_netcdf(path) as file:
            return MARK in file.ncattrs()
    except (OSError, ValueError, KeyError, InvalidError):
        return False
