"""IODA, the NetCDF layout of JEDI: groups such as `ObsValue` have a variable for each quantity."""

import re
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import xarray as xr

from stratus.decoding import FILLS, PACKING, decoded
from stratus.netcdf import open_netcdf
from stratus.observations import beams
from stratus.observations.tables import floats, members
from stratus.units import affine_conversion, conversion, in_seconds, is_units

#: The columns that have another name in `MetaData`, and their units there.
_METADATA = {
    "latitude": ("latitude", "degrees_north"),
    "longitude": ("longitude", "degrees_east"),
    "height": ("height", "m"),
    "pressure": ("pressure", "Pa"),
    "east": ("sinAzimuthCosTilt", "1"),
    "north": ("cosAzimuthCosTilt", "1"),
    "up": ("sinTilt", "1"),
    "nyquist": ("unfoldingVelocity", "m s-1"),
    "time": ("dateTime", "seconds since 1970-01-01T00:00:00Z"),
}
_COLUMNS = {name: column for column, (name, _) in _METADATA.items()}
_COLUMNS |= {"datetime": "time", "air_pressure": "pressure", "altitude": "height"}
#: These are converted if their units are of the right kind. Converters spell the usual ones freely.
_USUAL_UNITS = dict.fromkeys(["latitude", "longitude"], "degrees") | {"nyquist": "m s-1"}
_USUAL_UNITS |= beams.UNITS
_GROUPS = {"value": "ObsValue", "qc": "PreQC", "omb": "ombg", "oma": "oman"}
#: The groups that have differences between values.
_DIFFERENCES = ("ObsError", "EffectiveError", "ObsBias", "ombg", "oman")
#: JEDI's code for each of DART's.
_EFFECTIVE_QC = {0: 0, 1: 1, 2: 0, 3: 1, 4: 15, 5: 14, 6: 11, 7: 19, 8: 15}
#: The groups that have one member's values, for each column of vectors.
_MEMBERS = {"hx": re.compile(r"hofx0?_(\d+)"), "analysis": re.compile(r"hofx1_(\d+)")}
#: The units that the stock operators predict.
_SI_UNITS = ("K", "Pa", "m s-1")
#: The attribute by which a file that Stratus wrote says where its azimuths count from.
_AZIMUTHS = "stratus_azimuths"
_FILLS = {"f4": np.float32(-3.3687953e38), "i4": -2147483643, "i8": -9223372036854775801}
_FILLS["f8"] = -3.3687953e38


class _Metadata(NamedTuple):
    dimensions: tuple[str, ...]
    values: np.ndarray


def read(path: Path, units: str | None, azimuths: beams.Azimuths | None) -> pd.DataFrame:
    """A row for each value that is not missing, in the order of the locations."""
    with open_netcdf(path) as file:
        groups: dict[str, Any] = defaultdict(dict, {k: v.variables for k, v in file.groups.items()})
        # The first version of the layout had no groups.
        for name, variable in file.variables.items():
            groups[name.partition("@")[2]][name.partition("@")[0]] = variable
        if "ObsValue" not in groups or not {"latitude", "longitude"} <= groups["MetaData"].keys():
            raise ValueError(
                "it is not IODA, which has ObsValue, and MetaData with latitude and longitude"
            )
        along = groups["MetaData"]["latitude"].dimensions[:1]
        metadata = {k: v for k, v in groups.pop("MetaData").items() if v.dimensions[:1] == along}
        # JEDI prefers what it has derived.
        for group in "ObsValue", "ObsError":
            groups[group] = groups[group] | groups.pop(f"Derived{group}", {})
        stated = {_COLUMNS.get(name, name) for name in metadata}
        observed = ({"height", "pressure"} - stated) & groups["ObsValue"].keys()
        places = _places(metadata | {name: groups["ObsValue"][name] for name in observed})
        if "time" in metadata and "dateTime" not in metadata:
            places |= _dated(places.pop("time"), metadata["time"], getattr(file, "date_time", None))
        parts = [
            _in_si_units(_rows(name, groups, file, places), getattr(it, "units", ""), units)
            for name, it in groups["ObsValue"].items()
        ]
        azimuths = azimuths or getattr(file, _AZIMUTHS, None)
    empty = pd.DataFrame({"kind": pd.array([], "str"), "value": [], "variance": []})
    empty = empty.assign(**{column: it.values.ravel()[:0] for column, it in places.items()})
    rows = pd.concat([it for it in parts if len(it)] or [empty]).sort_index(kind="stable")
    for column, pattern in _MEMBERS.items():
        numbered = {int(it[1]): name for name in rows if (it := pattern.fullmatch(str(name)))}
        if names := [numbered[number] for number in sorted(numbered)]:
            rows = rows.drop(columns=names).assign(**{column: list(rows[names].to_numpy("f8"))})
    if "hx" in rows and "omb" in rows:
        rows["background"] = rows["hx"]
    if "QualityMarker" in rows:
        rows["qc"] = rows.get("qc", rows["QualityMarker"]).fillna(rows["QualityMarker"])
    return beams.with_beams(rows.reset_index(drop=True), azimuths)


def _values(variable: Any) -> np.ndarray:
    """A variable's text, or its numbers with NaN where they are missing."""
    variable.set_auto_maskandscale(False)
    values = variable[...]
    if values.dtype.kind == "S":
        return np.strings.decode(np.ma.filled(values, b"").view(f"S{values.shape[-1]}")[..., 0])
    # Converters state a `valid_range` that they do not apply, and neither does JEDI.
    coding = {key: getattr(variable, key) for key in (*FILLS, *PACKING) if hasattr(variable, key)}
    if values.dtype.kind in "iuf":
        stored = xr.Variable(variable.dimensions, values, coding, {"source": "IODA"})
        values = decoded(variable.name, stored, exact=True)
    if values.dtype.kind == "f":
        # JEDI's own missing value is not always the file's fill value.
        values = np.ma.masked_where(abs(np.ma.getdata(values)) > 1e36, values)
    elif values.dtype.kind == "i":
        fills = np.array([_FILLS["i4"], _FILLS["i8"]])
        values = np.ma.masked_where(np.isin(np.ma.getdata(values), fills), values)
    return values.astype("f8").filled(np.nan) if np.ma.is_masked(values) else np.asarray(values)


def _places(variables: dict[str, Any]) -> dict[str, _Metadata]:
    columns = {}
    for name, variable in sorted(variables.items(), key=lambda it: it[0] in _COLUMNS):
        column, values, units = (
            _COLUMNS.get(name, name),
            _values(variable),
            getattr(variable, "units", ""),
        )
        if column == "time" and " since " in units:
            values = xr.decode_cf(xr.Dataset({name: ("row", values, {"units": units})}))[
                name
            ].values
        elif column == "time" and values.dtype.kind in "OU":
            values = pd.to_datetime(values, utc=True).tz_localize(None).to_numpy()
        elif column in ("height", "pressure") and units:
            if (factor := conversion(units, _METADATA[column][1])) is None:
                raise ValueError(f"MetaData/{name} is in {units}")
            values = values * factor
        elif column in _USUAL_UNITS and units:
            factor = conversion(units, _USUAL_UNITS[column])
            values = values if factor is None or factor == 1 else values * factor
        if column == name or column not in variables or column == "time":
            columns[column] = _Metadata(variable.dimensions[: values.ndim], values)
    return columns


def _dated(time: _Metadata, variable: Any, origin: Any) -> dict[str, _Metadata]:
    """The first layout's `time` is in hours from the file's `date_time`, which is YYYYMMDDHH."""
    if time.values.dtype.kind not in "iuf":
        return {"time": time}
    if origin is None:
        return {"time_offset": time}
    # Converters write units such as "hours from analysis time".
    units = re.sub(r"\s+(from|relative to)\s.*", "", getattr(variable, "units", "") or "hours")
    seconds = in_seconds(time.values.astype("f8"), units)
    text, form = str(np.ravel(origin)[0]).strip().removesuffix(".0"), "ISO8601"
    if text.isdigit():
        if len(text) not in (8, 10, 12, 14):
            raise ValueError(f"its date_time is {text}, and not of the form YYYYMMDDHH")
        text, form = text.ljust(14, "0"), "%Y%m%d%H%M%S"
    start = pd.to_datetime(text, format=form, utc=True)
    dates = start.tz_localize(None).to_datetime64() + np.rint(seconds).astype("m8[s]")
    return {"time": time._replace(values=dates)}


def _rows(
    name: str, groups: dict[str, Any], file: Any, places: dict[str, _Metadata]
) -> pd.DataFrame:
    """One quantity's values, and what the other groups say of them, indexed by location."""
    observed, along = groups["ObsValue"][name], places["latitude"].dimensions[:1]
    if observed.dimensions[:1] != along or observed.ndim > 2:
        raise ValueError(f"ObsValue/{name} has the dimensions {observed.dimensions}")
    values = _values(observed)
    at = np.nonzero(~np.isnan(values) if values.dtype.kind in "iuf" else np.zeros(values.shape))
    names = {group: column for column, group in _GROUPS.items()}
    columns: dict[str, Any] = {"kind": name, "value": None, "variance": np.nan}
    for group, variables in groups.items():
        if name in variables and variables[name].dimensions == observed.dimensions:
            columns[names.get(group, group)] = _like_observed(variables[name], group, observed)[at]
    columns["variance"] = np.square(columns.pop("ObsError", np.nan), dtype="f8")
    if observed.ndim == 2:
        labels = file.variables.get(observed.dimensions[1])
        columns[observed.dimensions[1]] = at[1] if labels is None else _values(labels)[at[1]]
    for column, (dimensions, known) in places.items():
        if dimensions == observed.dimensions[: len(dimensions)]:
            columns.setdefault(column, known[at[: len(dimensions)]])
        elif column in ("latitude", "longitude"):
            raise ValueError(f"ObsValue/{name} lacks the dimensions of its {column}, {dimensions}")
    return pd.DataFrame(columns, index=at[0])


def _like_observed(variable: Any, group: str, observed: Any) -> np.ndarray:
    """A quantity's values in another group. Errors and predictions get the units of `ObsValue`."""
    values, is_prediction = _values(variable), "hofx" in group.lower()
    own, wanted = (_spelt(getattr(it, "units", "")) for it in (variable, observed))
    if not (is_prediction or group in _DIFFERENCES) or own in ("", wanted):
        return values
    if wanted and (found := affine_conversion(own, wanted)):
        return (
            values if found == (1, 0) else values.astype("f8") * found[0] + found[1] * is_prediction
        )
    if is_units(own) and is_units(wanted):
        raise ValueError(f"{group}/{observed.name} is in {own}, but its value is in {wanted}")
    return values


def _spelt(units: str) -> str:
    """For UDUNITS, C is the coulomb."""
    return {"C": "degC", "F": "degF"}.get(units.strip(), units.strip())


def _in_si_units(rows: pd.DataFrame, stated: str, choice: str | None) -> pd.DataFrame:
    """One quantity's rows. A table has no units, so only the user knows which its model takes."""
    own = _spelt(stated)
    # For UDUNITS, any plain number is a mixing ratio.
    kinds = (*_SI_UNITS, "kg kg-1") if "kg" in own else _SI_UNITS
    wanted = next((it for it in kinds if own and affine_conversion(own, it)), None)
    factor, offset = (wanted and affine_conversion(own, wanted)) or (1, 0)
    if (factor, offset) == (1, 0) or choice == "file" or not len(rows):
        return rows
    if choice is None:
        raise ValueError(
            f"ObsValue/{rows['kind'].iloc[0]} is in {stated}, and a filter may expect {wanted}. "
            'Give `units="SI"` to convert such values, or `units="file"` to keep them'
        )
    for name in map(str, rows):
        if name == "value" or "hofx" in name.lower():
            rows[name] = rows[name].astype("f8") * factor + offset
        elif name in ("omb", "oma", "variance", "EffectiveError", "ObsBias"):
            rows[name] *= factor ** (2 if name == "variance" else 1)
    return rows


def write(frame: pd.DataFrame, path: Path) -> None:
    """Each row is a location, at which the other kinds are missing."""
    by_kind = {group: floats(frame, name) for name, group in _GROUPS.items() if name in frame}
    by_kind["ObsError"] = np.sqrt(floats(frame, "variance"))
    if "status" in frame:
        by_kind["EffectiveQC"] = frame["status"].map(_EFFECTIVE_QC).to_numpy("f8")
    sides = ["background" if "background" in frame else "hx", "analysis"]
    for side, name in enumerate(sides):
        by_kind |= {f"hofx{side}_{n}": it for n, it in enumerate(members(frame, name).T, 1)}
    others = frame.drop(columns=[*_GROUPS, *sides, "hx", "kind", "variance"], errors="ignore")
    others["time"] = others["time"].to_numpy("M8[s]").astype("i8")
    with open_netcdf(path, "w") as file:
        file.setncatts({"_ioda_layout": "ObsGroup", "_ioda_layout_version": np.int32(0)})
        file.setncattr(_AZIMUTHS, "north")
        file.createDimension("Location", len(frame))
        _put(file, "Location", np.arange(len(frame)), "i4")
        file.createGroup("ObsValue")
        for column in map(str, others):
            name, units = _METADATA.get(column, (column, None))
            dtype = {"f": "f4", "i": "i8", "u": "i8", "b": "i4"}.get(others[column].dtype.kind)
            if dtype == "f4" and not units and _has_long_integers(others[column].dropna()):
                dtype = "i8"
            elif dtype == "f4" and not units and (abs(others[column].dropna()) >= 2**24).any():
                # Such as seconds since 1970, of which 32 bits would lose whole minutes.
                dtype = "f8"
            _put(file, f"MetaData/{name}", others[column].to_numpy(), dtype, units)
        for kind in frame["kind"].unique():
            if not re.fullmatch(r"\w+", str(kind)):
                raise ValueError(f"the kind {kind!r} is not a word")
            is_own = (frame["kind"] == kind).to_numpy()
            for group, values in by_kind.items():
                own = np.where(is_own, values, np.nan)
                _put(file, f"{group}/{kind}", own, "i4" if group.endswith("QC") else "f4")


def _has_long_integers(values: pd.Series) -> bool:
    """Whether these floats are whole numbers that 32 bits would round, as stations' can be."""
    is_whole = ((values % 1 == 0) & (abs(values) < 2**63)).all()
    return bool(is_whole and (values.astype("f4") != values).any())


def _put(
    file: Any, name: str, values: np.ndarray, dtype: str | None, units: str | None = None
) -> None:
    """Adds a variable of numbers, or of text if it has no `dtype`."""
    fill: Any = _FILLS.get(dtype or "")
    variable = file.createVariable(name, dtype or str, ("Location",), fill_value=fill)
    filled = np.where(pd.isna(values), fill or "", pd.Series(values).to_numpy(object))
    variable[:] = filled.astype(dtype or str)
    if units:
        variable.units = units
