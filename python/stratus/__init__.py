"""Iterative analysis of observations on a grid, over many machines, with the same bits as one.

Write a `Model` as two functions, start a `LocalCluster` or `connect` to a running one, and make a
`Simulation`. It takes observations, runs iterations, and gives each commit as an xarray Dataset.
`reference` computes the same answer in one process.
"""

import importlib
import sys
from types import ModuleType
from typing import TYPE_CHECKING, Any

from stratus.errors import (
    AccessError,
    CancelledError,
    CapacityError,
    ConflictError,
    CrossCheckWarning,
    DoubtfulCommitWarning,
    Error,
    ExpiredError,
    InvalidError,
    LaunchError,
    ModelError,
    NotFoundError,
    RoundingWarning,
    SkippedFilesWarning,
    SpeedWarning,
    UnavailableError,
)

if TYPE_CHECKING:
    from stratus import models, observations, plot, products, radar, synthetic
    from stratus.client.cluster import Cluster, connect
    from stratus.client.history import Ack
    from stratus.client.simulation import Simulation
    from stratus.csv_options import Csv
    from stratus.grid import Grid
    from stratus.launch.ray import RayCluster as RayCluster
    from stratus.local import LocalCluster
    from stratus.member_files import MemberFiles
    from stratus.mesh import Mesh
    from stratus.model import Max, Min, Model, Ordered, Sum, Surface
    from stratus.model.nearby import nearby
    from stratus.model.solve_root import solve_root
    from stratus.mpas_experiment import MpasExperiment
    from stratus.products import field
    from stratus.reference import reference
    from stratus.stop import Below
    from stratus.time_axis import TimeAxis
    from stratus.twin_experiment import TwinExperiment

    __version__: str

__all__ = [
    "AccessError",
    "Ack",
    "Below",
    "CancelledError",
    "CapacityError",
    "Cluster",
    "ConflictError",
    "CrossCheckWarning",
    "Csv",
    "DoubtfulCommitWarning",
    "Error",
    "ExpiredError",
    "Grid",
    "InvalidError",
    "LaunchError",
    "LocalCluster",
    "Max",
    "MemberFiles",
    "Mesh",
    "Min",
    "Model",
    "ModelError",
    "MpasExperiment",
    "NotFoundError",
    "Ordered",
    "RoundingWarning",
    "Simulation",
    "SkippedFilesWarning",
    "SpeedWarning",
    "Sum",
    "Surface",
    "TimeAxis",
    "TwinExperiment",
    "UnavailableError",
    "connect",
    "field",
    "models",
    "nearby",
    "observations",
    "plot",
    "products",
    "radar",
    "reference",
    "solve_root",
    "synthetic",
]

# NumPy, Arrow and xarray take seconds to import, and `stratus status` needs none of them.
_HOMES = {
    "client.cluster": ["Cluster", "connect"],
    "client.history": ["Ack"],
    "time_axis": ["TimeAxis"],
    "client.simulation": ["Simulation"],
    "csv_options": ["Csv"],
    "grid": ["Grid"],
    "launch.ray": ["RayCluster"],
    "local": ["LocalCluster"],
    "member_files": ["MemberFiles"],
    "mesh": ["Mesh"],
    "model": ["Max", "Min", "Model", "Ordered", "Sum", "Surface", "nearby", "solve_root"],
    "mpas_experiment": ["MpasExperiment"],
    "products": ["field"],
    "reference": ["reference"],
    "stop": ["Below"],
    "twin_experiment": ["TwinExperiment"],
}
_SUBMODULES = ["models", "observations", "plot", "products", "radar", "synthetic"]


class _Package(ModuleType):
    """Imports each public name when it is first used."""

    def __getattr__(self, name: str) -> Any:
        if name == "__version__":
            return importlib.import_module("importlib.metadata").version("stratus-sim")
        if name in _SUBMODULES:
            return importlib.import_module(f"stratus.{name}")
        for home, names in _HOMES.items():
            if name in names:
                return getattr(importlib.import_module(f"stratus.{home}"), name)
        raise AttributeError(f"module 'stratus' has no attribute {name!r}")

    def __setattr__(self, name: str, value: Any) -> None:
        # Importing the module `stratus.reference` would otherwise hide the function of that name.
        if not (name == "reference" and isinstance(value, ModuleType)):
            super().__setattr__(name, value)

    def __dir__(self) -> list[str]:
        return __all__


sys.modules[__name__].__class__ = _Package
