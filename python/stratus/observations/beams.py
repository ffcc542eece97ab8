"""The directions of a radar's beams in IODA, whose azimuths count from the north or the east."""

import numpy as np
import pandas as pd

from stratus.observations.tables import floats, is_wind

#: The names that converters have for the radar's place.
_SITES = (
    ("stationLatitude", "stationLongitude"),
    ("station_latitude", "station_longitude"),
)
#: The units in which the columns that describe a beam are needed.
UNITS = dict.fromkeys([*_SITES[0], *_SITES[1], "beamAzimuthAngle", "beamTiltAngle"], "degrees")
UNITS["gateRange"] = "m"
#: A nearer gate's place says too little of its bearing.
_MIN_DISTANCE_M = 1000
_MAX_ERROR_DEGREES = 20
#: The radius of an Earth over which a refracted beam is straight.
_EFFECTIVE_RADIUS_M = 6_371_000 * 4 / 3


def with_beams(rows: pd.DataFrame) -> pd.DataFrame:
    """The rows with `east`, `north` and `up`, which agree with any place of the radar."""
    if "up" not in rows and {"beamAzimuthAngle", "beamTiltAngle"} <= {*rows}:
        azimuth, tilt = (np.radians(floats(rows, f"beam{it}Angle")) for it in ("Azimuth", "Tilt"))
        # The ground curves away below the beam.
        range_m = np.nan_to_num(floats(rows, "gateRange"))
        tilt += np.arctan2(range_m * np.cos(tilt), _EFFECTIVE_RADIUS_M + range_m * np.sin(tilt))
        east, north = np.cos(tilt) * [np.sin(azimuth), np.cos(azimuth)]
        rows = rows.assign(east=east, north=north, up=np.sin(tilt))
    site = next((names for names in _SITES if {*names, "east", "north"} <= {*rows}), None)
    if site and _counts_from_east(rows[~is_wind(rows["kind"])], *site):
        return rows.assign(east=rows["north"], north=rows["east"])
    return rows


def _counts_from_east(rows: pd.DataFrame, latitude: str, longitude: str) -> bool:
    """GSI's azimuths do, and so do those of the converters that follow it."""
    import pyproj

    radar = floats(rows, longitude), floats(rows, latitude)
    gate = floats(rows, "longitude"), floats(rows, "latitude")
    _, back, distance_m = pyproj.Geod(ellps="WGS84").inv(*radar, *gate)
    east, north = floats(rows, "east"), floats(rows, "north")
    if not (is_telling := (distance_m > _MIN_DISTANCE_M) & (np.hypot(east, north) > 0.1)).any():
        return False
    bearings = np.degrees([np.arctan2(east, north), np.arctan2(north, east)])
    errors = abs((bearings - back) % 360 - 180)[:, is_telling].mean(axis=1)
    if errors.min() > _MAX_ERROR_DEGREES:
        raise ValueError(
            f"its beams do not point away from its {latitude} and {longitude}, whether their "
            "azimuths count from the north or from the east"
        )
    return bool(errors.argmin())
