"""Which of a sweep's moments are the reflectivity and the radial velocity."""

import re

from stratus.errors import InvalidError
from stratus.radar.volume import Moment, Sweep
from stratus.units import conversion

_OUTWARD = "radial_velocity_of_scatterers_away_from_instrument"
# In order of preference. The short names are ODIM's and xradar's, and the long ones CfRadial's.
# Those of two letters are UF's, which Radx keeps.
REFLECTIVITY = (
    "DBZH", "DBZ", "DBZV", "equivalent_reflectivity_factor", "DBZC", "CZ", "DZ", "DBTH", "TH",
)  # fmt: skip
_UNFOLDED = (
    "VRADDH", f"corrected_{_OUTWARD}", "corrected_velocity", "dealiased_velocity",
    "unfolded_velocity", "VRADDV",
)  # fmt: skip
VELOCITY = (*_UNFOLDED, "VRADH", "VRAD", "VEL", "VE", _OUTWARD, "VRADV", "VR")
#: These include ground clutter, but Py-ART and others give them the reflectivity's standard name.
_UNFILTERED = ("total_power", "DBT", "DBZ_TOT", "DBTH", "TH")
_LINEAR = re.compile(r"\s*mm\W*[6⁶]")


def find(sweep: Sweep, chosen: str | None, usual: tuple[str, ...]) -> str | None:
    """The moment whose name or standard name is `chosen`; with no choice, the first of `usual`."""
    moments = sorted(sweep.moments.items(), key=lambda it: it[0] in _UNFILTERED)
    for wanted in (chosen,) if chosen else usual:
        for name, moment in moments:
            if wanted in (name, moment.attributes.get("standard_name")):
                if usual is REFLECTIVITY and _LINEAR.match(
                    units := moment.attributes.get("units", "")
                ):
                    raise InvalidError(f"The reflectivity {name} is in {units}. Convert it to dBZ.")
                return name
    return None


def is_named_unfolded(name: str, velocity: Moment) -> bool:
    """Whether a velocity's name or standard name says that it has been unfolded."""
    return not {name, velocity.attributes.get("standard_name")}.isdisjoint(_UNFOLDED)


def to_outward_m_s(name: str, velocity: Moment) -> float:
    """The factor that gives a velocity in metres a second away from the radar."""
    units = velocity.attributes.get("units") or "m s-1"
    if (factor := conversion(units, "m s-1")) is None:
        raise InvalidError(f"The velocity {name} is in {units}, which is not a speed.")
    return -factor if "toward" in velocity.attributes.get("standard_name", "") else factor
