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
#: With no radar's place, this many beams must come this nearly from one point.
_MEETING_ROWS, _MEETING_DEGREES = 20, 5
#: The radius of an Earth over which a refracted beam is straight.
_EFFECTIVE_RADIUS_M = 6_371_000 * 4 / 3
#: Folds are looked for within boxes of this azimuth and height, and must show in this many.
_BOX_DEGREES, _BOX_M, _FOLDED_BOXES = 20, 1000, 2
#: As shares of the Nyquist velocity: a speed beside a fold, and the most that rounding gives.
_NEAR_FOLD, _MAX_ROUNDED = 0.75, 1.05
#: If the first share of the rows is beyond that, the second share of the boxes must show folds.
_UNFOLDED_SHARE, _FOLDED_SHARE = 0.01, 0.05
#: So many of a box's fastest rows are compared, each with so many neighbours.
_MAX_TRIED, _NEIGHBOURS = 100, 8
_M_PER_DEGREE = 111_000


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
    advice = 'Give `azimuths="north"`, or `azimuths="east"` if the file follows GSI'
    both = (beams := floats(rows, "east") + 1j * floats(rows, "north")), 1j * beams.conj()
    if names := next((it for it in _SITES if {*it} <= {*rows}), None):
        errors = [_error_degrees(rows, it, *(floats(rows, n) for n in names)) for it in both]
        if min(errors) > _MAX_ERROR_DEGREES:
            raise ValueError(
                f"its beams do not point away from its {' and '.join(names)}, whether their "
                f"azimuths count from the north or from the east. {advice}"
            )
    if not names or np.isnan(errors[0]):
        errors = [_error_degrees(rows, it, *_meeting_point(rows, it)) for it in both]
        if not (min(errors) < _MEETING_DEGREES and max(errors) > _MAX_ERROR_DEGREES):
            raise ValueError(f"no place of a radar shows where its azimuths count from. {advice}")
    return "east" if errors[1] < errors[0] else "north"


def _error_degrees(rows: pd.DataFrame, beams: np.ndarray, *radar: np.ndarray) -> float:
    """How far beams, as east + i north, point from straight away from a latitude and longitude."""
    import pyproj

    gates = floats(rows, "longitude"), floats(rows, "latitude")
    _, back, distance_m = pyproj.Geod(ellps="WGS84").inv(radar[1], radar[0], *gates)
    errors = abs((90 - np.angle(beams, deg=True) - back) % 360 - 180)
    is_telling = (distance_m > _MIN_DISTANCE_M) & (abs(beams) > 0.1)
    return float(errors[is_telling].mean()) if is_telling.any() else np.nan


def _meeting_point(rows: pd.DataFrame, beams: np.ndarray) -> np.ndarray:
    """For each row, the latitude and longitude nearest to the lines of all beams."""
    north, east = floats(rows, "latitude"), floats(rows, "longitude")
    if (is_known := np.isfinite(north + east)).sum() < _MEETING_ROWS:
        return np.full((2, len(rows)), np.nan)
    north, east, beams = north[is_known], east[is_known], beams[is_known]
    shrinking, first = np.cos(np.radians(north.mean())), east[0]
    across = np.transpose([-beams.real, beams.imag * shrinking])
    offsets = (across * np.transpose([north, (east - first + 180) % 360 - 180])).sum(axis=1)
    found = np.linalg.lstsq(across, offsets)[0] + np.array([0, first])
    return found[:, None] * np.ones(len(rows))


def require_unfolded(rows: pd.DataFrame) -> None:
    """Raises if neighbouring velocities jump from their Nyquist velocity to its opposite."""
    nyquist = floats(rows, "nyquist")
    azimuth = np.arctan2(floats(rows, "east"), floats(rows, "north"))
    columns = {
        "nyquist": nyquist,
        "sector": np.degrees(azimuth) / _BOX_DEGREES,
        "longitude": floats(rows, "longitude"),
        "latitude": floats(rows, "latitude"),
        "up_m": np.nan_to_num(floats(rows, "height")),
        "share": floats(rows, "value") / np.where(nyquist > 0, nyquist, np.nan),
    }
    is_velocity = rows["kind"].astype(str).str.contains("(?i)velocity|radial").to_numpy(bool)
    for speed, own in pd.DataFrame(columns)[is_velocity].dropna().groupby("nyquist"):
        is_within = own["share"].abs() < _MAX_ROUNDED
        # Most of such a file has been unfolded, so a jump in a few boxes is a storm's.
        least_share = _FOLDED_SHARE if (~is_within).mean() > _UNFOLDED_SHARE else 0
        within = own[is_within]
        # Boxes overlap by half, so that no fold lies only on their edges.
        for shift in 0, 0.5:
            boxes = within.groupby([(within["sector"] + shift) // 1, within["up_m"] // _BOX_M])
            folded = sum(_has_fold(box) for _, box in boxes)
            if folded >= max(_FOLDED_BOXES, least_share * boxes.ngroups):
                raise ValueError(
                    f"its radial velocities are folded at {speed:g} m/s. Read the radar's volume "
                    'with `stratus.radar.read`, which unfolds them. Or give `folded="keep"`, and '
                    "unfold the table yourself"
                )


def _has_fold(box: pd.DataFrame) -> bool:
    """Whether one of the fastest rows has a near neighbour that is as fast the other way."""
    share = box["share"].to_numpy()
    if share.max() < _NEAR_FOLD or share.min() > -_NEAR_FOLD:
        return False
    east, north, up_m = box[["longitude", "latitude", "up_m"]].to_numpy().T
    east = ((east - east[0] + 180) % 360 - 180) * np.cos(np.radians(north[0]))
    places = np.transpose([east * _M_PER_DEGREE, north * _M_PER_DEGREE, up_m])
    for row in np.argsort(-share)[: min(_MAX_TRIED, np.count_nonzero(share > _NEAR_FOLD))]:
        apart = ((places - places[row]) ** 2).sum(axis=1)
        nearest = np.argpartition(apart, min(_NEIGHBOURS, len(apart) - 1))[: _NEIGHBOURS + 1]
        if share[nearest].min() < -_NEAR_FOLD:
            return True
    return False
