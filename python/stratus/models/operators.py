"""Observation operators: what each member of an ensemble predicts for an observation.

An operator is a function `operator(obs, at, height)` that gives an array of the members. `at` is
the state, interpolated at the observation, and `height` is in metres above sea level. The operators
here take the names of WRF's variables by default.
"""

import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

#: The air's density at sea level in kg/m³, and the metres in which it falls by a factor of e.
DENSITY, DENSITY_HEIGHT = 1.2, 9000.0
_BEAM = ("ez", "ey", "ex")


class Operator(NamedTuple):
    """An operator's function, with the fields of the state and the table's columns that it uses.

    With `column=True` it reads the whole column of the state at the observation. Each of its fields
    in `at` then has a row for each level, and `height` has each level's height.

    `wind` names the fields of an eastward and a northward wind. On a mesh, `at` then has them along
    the observation's own east and north, which near a pole differ from each cell's.
    """

    function: Callable[..., Any]
    fields: tuple[str, ...] = ()
    columns: tuple[str, ...] = ()
    column: bool = False
    wind: tuple[str, ...] = ()


def reflectivity(
    rain: str | None = "QRAIN",
    snow: str | None = "QSNOW",
    graupel: str | None = "QGRAUP",
    *,
    floor: float = 0.0,
) -> Operator:
    """Reflectivity in dBZ, from mixing ratios in kg/kg. Give `None` for a class that is absent.

    It assumes single-moment microphysics with dry snow and graupel, an S-band radar, and a standard
    profile of density. It is never below `floor`, so give clear air that value too.
    """
    classes = [(rain, 3.63e9), (snow, 9.8e8), (graupel, 4.33e10)]
    factors = tuple((name, factor) for name, factor in classes if name)
    least = 10 ** (floor / 10)

    def predict(obs, at, height):
        total = 0.0 * getattr(at, factors[0][0])
        for name, factor in factors:
            # The power 1.75, without a call for each member.
            content = _content(getattr(at, name), height)
            total += factor * content * np.sqrt(content * np.sqrt(content))
        return 10 * np.log10(np.maximum(total, least))

    return Operator(predict, tuple(name for name, _ in factors))


def radial_velocity(
    u: str = "U", v: str = "V", w: str = "W", rain: str | None = "QRAIN"
) -> Operator:
    """The wind along the beam `ez`, `ey`, `ex`, less the fall of rain."""

    def predict(obs, at, height):
        up = getattr(at, w)
        if rain:
            up = up - 14.3 * _content(getattr(at, rain), height) ** 0.1346
        return getattr(at, u) * obs.ex + getattr(at, v) * obs.ey + up * obs.ez

    return Operator(predict, tuple(name for name in (u, v, w, rain) if name), _BEAM, wind=(u, v))


def wind(u: str = "U", v: str = "V") -> Operator:
    """The horizontal wind along `ey`, `ex`, such as an eastward or a northward component."""

    def predict(obs, at, height):
        return getattr(at, u) * obs.ex + getattr(at, v) * obs.ey

    return Operator(predict, (u, v), _BEAM[1:], wind=(u, v))


def temperature(
    theta: str = "T", pressure: tuple[str, ...] = ("P", "PB"), *, base: float = 300.0
) -> Operator:
    """The temperature in K, from the potential one, `base + theta`, and a sum of fields in Pa."""
    parts = (pressure,) if isinstance(pressure, str) else tuple(pressure)

    def predict(obs, at, height):
        total = sum(getattr(at, name) for name in parts)
        return (base + getattr(at, theta)) * (total / 1e5) ** (2 / 7)

    return Operator(predict, (theta, *parts))


def _content(mixing_ratio, height):
    """The mass of water in a cubic metre."""
    return np.maximum(mixing_ratio, 0) * (DENSITY * math.exp(-height / DENSITY_HEIGHT))
