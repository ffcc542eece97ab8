"""A radar's rows in an observation file: the directions of their beams, and their folds."""

from typing import Literal

import numpy as np
import pandas as pd

from stratus.observations.tables import floats, is_wind

#: Where a file's azimuths count from. GSI's count from the east, as do its converters'.
Azimuths = Literal["north", "east"]

#: The names that converters, and `radar.read`, have for the radar's place.
_SITES = (
    ("stationLatitude", "stationLongitude"),
    ("station_latitude", "station_longitude"),
    ("radar_latitude", "radar_longitude"),
)
#: The units in which the columns that describe a beam are needed.
UNITS = dict.fromkeys([*_SITES[0], *_SITES[1], "beamAzimuthAngle", "beamTiltAngle"], "degrees")
UNITS["gateRange"] = "m"
#: A nearer gate's place says too little of its bearing.
_MIN_DISTANCE_M = 1000
_MAX_ERROR_DEGREES = 20
#: The radius of an Earth over which a refracted beam is straight.
_EFFECTIVE_RADIUS_M = 6_371_000 * 4 / 3
#: Folds are looked for within boxes of this azimuth and height, and must show in this many.
_BOX_DEGREES, _BOX_M, _FOLDED_BOXES = 20, 1000, 2


def with_beams(rows: pd.DataFrame, azimuths: Azimuths | None) -> pd.DataFrame:
    """The rows with `east`, `north` and `up`. With no `azimuths`, the radar's place must tell."""
    if "up" not in rows and {"beamAzimuthAngle", "beamTiltAngle"} <= {*rows}:
        azimuth, tilt = (np.radians(floats(rows, f"beam{it}Angle")) for it in ("Azimuth", "Tilt"))
        # The ground curves away below the beam.
        range_m = np.nan_to_num(floats(rows, "gateRange"))
        tilt += np.arctan2(range_m * np.cos(tilt), _EFFECTIVE_RADIUS_M + range_m * np.sin(tilt))
        east, north = np.cos(tilt) * [np.sin(azimuth), np.cos(azimuth)]
        rows = rows.assign(east=east, north=north, up=np.sin(tilt))
    # A wind has its direction from its name. Other rows are the same both ways, or have no beam.
    differs = abs(floats(rows, "east") - floats(rows, "north")) > 0.01
    if not differs.any() or not len(beams := rows[differs & ~is_wind(rows["kind"])]):
        return rows
    if (azimuths or _shown_azimuths(beams)) == "east":
        return rows.assign(east=rows["north"], north=rows["east"])
    return rows


def _shown_azimuths(rows: pd.DataFrame) -> Azimuths:
    """The way of counting by which the beams point away from the radar."""
    import pyproj

    advice = 'Give `azimuths="north"`, or `azimuths="east"` if the file follows GSI'
    latitude, longitude = next((it for it in _SITES if {*it} <= {*rows}), _SITES[0])
    radar = floats(rows, longitude), floats(rows, latitude)
    gate = floats(rows, "longitude"), floats(rows, "latitude")
    _, back, distance_m = pyproj.Geod(ellps="WGS84").inv(*radar, *gate)
    east, north = floats(rows, "east"), floats(rows, "north")
    if not (is_telling := (distance_m > _MIN_DISTANCE_M) & (np.hypot(east, north) > 0.1)).any():
        raise ValueError(
            f"no {latitude} and {longitude} show where its azimuths count from. {advice}"
        )
    bearings = np.degrees([np.arctan2(east, north), np.arctan2(north, east)])
    errors = abs((bearings - back) % 360 - 180)[:, is_telling].mean(axis=1)
    if errors.min() > _MAX_ERROR_DEGREES:
        raise ValueError(
            f"its beams do not point away from its {latitude} and {longitude}, whether their "
            f"azimuths count from the north or from the east. {advice}"
        )
    return "east" if errors.argmin() else "north"


def require_unfolded(rows: pd.DataFrame) -> None:
    """Raises if velocities stay within their Nyquist velocity, and jump from it to its opposite."""
    nyquist, azimuth = (
        floats(rows, "nyquist"),
        np.arctan2(floats(rows, "east"), floats(rows, "north")),
    )
    columns = {
        "nyquist": nyquist,
        "sector": np.degrees(azimuth) / _BOX_DEGREES,
        "layer": np.nan_to_num(floats(rows, "height")) // _BOX_M,
        "share": floats(rows, "value") / np.where(nyquist > 0, nyquist, np.nan),
    }
    is_velocity = rows["kind"].astype(str).str.contains("(?i)velocity|radial").to_numpy(bool)
    for speed, own in pd.DataFrame(columns)[is_velocity].dropna().groupby("nyquist"):
        # Boxes overlap by half, so that no fold lies only on their edges.
        tilings = (
            own["share"].groupby([(own["sector"] + it) // 1, own["layer"]]) for it in (0, 0.5)
        )
        folded = max(((it.max() > 0.75) & (it.min() < -0.75)).sum() for it in tilings)
        if folded >= _FOLDED_BOXES and own["share"].abs().max() < 1.05:
            raise ValueError(
                f"its radial velocities are folded at {speed:g} m/s. Read the radar's volume with "
                '`stratus.radar.read`, which unfolds them. Or give `folded="keep"`, and unfold '
                "the table yourself"
            )
