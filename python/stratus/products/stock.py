"""The products that come with Stratus. They use only what any product can use."""

import math
from typing import Any

from stratus.errors import InvalidError
from stratus.products.expression import Expression, apply, field, operand

#: The constants of Greene and Clark (1972): kg of water in a cubic metre, from Z in mm^6 / m^3.
_WATER_FACTOR, _WATER_EXPONENT = 3.44e-6, 4 / 7


def composite(reflectivity: Any = "dbz") -> Expression:
    """The greatest value in each column. Each argument here is a field's name or an expression."""
    return _named(reflectivity).max("z").assign_attrs(long_name="composite reflectivity")


def echo_top(reflectivity: Any = "dbz", threshold: float = 18.0) -> Expression:
    """The height in metres of the highest level with at least `threshold` dBZ, if any has that."""
    top = (_named(reflectivity) >= threshold).highest()
    return top.assign_attrs(long_name=f"height of the {threshold:g} dBZ echo top")


def vil(reflectivity: Any = "dbz", cap: float | None = 56.0) -> Expression:
    """Vertically integrated liquid in kg/m², between the lowest level and the highest.

    Each layer has the mean of Z at its two levels. A missing value counts as no echo, and a column
    with no value is missing. Values above `cap` dBZ count as `cap`, since they come from hail.
    """
    dbz, lower, upper = _named(reflectivity), {"z": slice(None, -1)}, {"z": slice(1, None)}
    linear = apply("exp", dbz.clip(max=cap) * (math.log(10) / 10)).fillna(0)
    mean, heights = (linear.isel(**lower) + linear.isel(**upper)) / 2, dbz.heights()
    depth = abs(heights.isel(**upper) - heights.isel(**lower))
    # A power takes twice as long.
    water = _WATER_FACTOR * apply("exp", apply("log", mean) * _WATER_EXPONENT).fillna(0)
    liquid = (water * depth).sum("z").where(dbz.count("z"))
    return liquid.assign_attrs(long_name="vertically integrated liquid", units="kg m-2")


def probability(values: Any, threshold: float, radius: int = 0) -> Expression:
    """The share of the members that exceed `threshold` within `radius` cells along y and x.

    For a map, give a map, as in `probability(composite(), 40, radius=9)`.
    """
    exceeds = (_named(values) > threshold).window(y=radius, x=radius).max()
    name = f"probability of over {threshold:g}" + (f" within {radius} cells" if radius else "")
    return exceeds.mean("member").assign_attrs(long_name=name, units="1")


def fractions_skill_score(
    forecast: Any, observed: Any, threshold: float, radius: int
) -> Expression:
    """The score of Roberts and Lean (2008): 1 for a perfect forecast, and 0 for no skill.

    It compares the shares of the cells within `radius` that have at least `threshold`. A cell that
    is missing on either side is left out of both. `observed` may be an array, or a product of
    another commit such as `composite().at(60)`. Each member and each level gets its own score. It
    is missing if neither side reaches the threshold anywhere.
    """
    events = [_named(it) >= threshold for it in (forecast, observed)]
    is_known = events[0].notnull() & events[1].notnull()
    a, b = (it.where(is_known).window(y=radius, x=radius).mean().where(is_known) for it in events)
    score = 1 - ((a - b) ** 2).sum(("y", "x")) / (a**2 + b**2).sum(("y", "x"))
    return score.assign_attrs(long_name="fractions skill score", units="1")


def _named(values: Any) -> Expression:
    if values is None:
        raise InvalidError("Give a field's name, an expression or an array.")
    return field(values) if isinstance(values, str) else operand(values)
