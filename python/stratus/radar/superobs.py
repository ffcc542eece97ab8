"""Averages a sweep's gates into the observations of an ensemble filter."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

from stratus.grid import Grid
from stratus.radar.placement import trace
from stratus.radar.volume import MIN_NYQUIST_M_S, Floats, Site, Sweep, Values

#: The standard deviation of each kind's error.
ERRORS = {"reflectivity": 5.0, "clear_air": 5.0, "radial_velocity": 2.0}
#: A box is clear if no gate in it has more than this. Its value is then 0 dBZ.
MAX_CLEAR_DBZ = 5.0


@dataclass(frozen=True)
class Averaging:
    """The sides of the boxes in metres. With `None`, each echo is a row, or clear air has none."""

    grid: Grid
    outside: Any
    site: Site
    superob_m: float | None
    clear_air_m: float | None

    def rows(
        self, sweep: Sweep, kind: str, range_m: Floats, values: Values
    ) -> tuple[pd.DataFrame, Counter[str]]:
        """The observations from one moment of a sweep, and how many gates were left out."""
        has_value = np.isfinite(values.measured)
        is_used, gaps = has_value, "no_echo"
        if self.clear_air_m and kind == "reflectivity":
            # A ray that has no value at all may not have been transmitted.
            is_used = has_value | (values.clear & has_value.any(axis=1, keepdims=True))
            gaps = "not_measured"
        ray, gate = np.nonzero(is_used & sweep.is_aimed(range_m))
        beams = trace(self.site, sweep.azimuth[ray], sweep.elevation[ray], range_m[gate])
        bearing, azimuth = np.radians(beams.bearing), np.radians(sweep.azimuth[ray])
        gates = pd.DataFrame(
            {
                "latitude": beams.latitude,
                # A mean must not cross the date line.
                "longitude": (beams.longitude - self.site.longitude + 180) % 360
                - 180
                + self.site.longitude,
                "height": beams.height,
                "value": values.measured[ray, gate],
                "east": np.cos(beams.slope) * np.sin(bearing),
                "north": np.cos(beams.slope) * np.cos(bearing),
                "up": np.sin(beams.slope),
            }
        )
        is_inside = self.grid.contains(self.grid.cells(*beams[:3]), self.outside)
        dropped = Counter(
            range_folded=int(values.folded.sum()),
            no_direction=int(is_used.sum()) - len(gates),
            off_grid=int((~is_inside).sum()),
        )
        dropped[gaps] = int((~is_used & ~values.folded).sum())
        offsets_m = (beams.ground_m * [np.cos(azimuth), np.sin(azimuth)])[:, is_inside]
        fold_m_s = _fold_m_s(sweep, gates["value"])
        found = pd.concat(self._averaged(kind, gates[is_inside], offsets_m, fold_m_s, dropped))
        site = {f"radar_{name}": float(value) for name, value in self.site._asdict().items()}
        shared = {
            "time": sweep.start.astype("M8[ms]"),
            "nyquist": sweep.greatest_nyquist_m_s,
            **site,
        }
        return found.assign(
            variance=found["kind"].map(ERRORS).astype(float) ** 2, **shared
        ), dropped

    def _averaged(
        self,
        kind: str,
        gates: pd.DataFrame,
        offsets_m: Floats,
        fold_m_s: float,
        dropped: Counter[str],
    ) -> Iterator[pd.DataFrame]:
        is_echo = gates["value"].notna().to_numpy()
        echoes = gates[is_echo].assign(gates=1)
        if self.superob_m:
            keys = _boxes(offsets_m[:, is_echo], echoes["height"], self.superob_m)
            if kind == "radial_velocity":
                # The mean across a fold is no velocity at all.
                median = (
                    echoes["value"].groupby([*keys]).transform("quantile", interpolation="lower")
                )
                is_folded = (abs(echoes["value"] - median) > fold_m_s).to_numpy()
                dropped["aliased"] += int(is_folded.sum())
                echoes, keys = echoes[~is_folded], keys[:, ~is_folded]
            boxes = echoes.groupby([*keys])
            echoes = boxes.mean().assign(gates=boxes.size())
        yield echoes.assign(kind=kind).reset_index(drop=True)
        if self.clear_air_m and kind == "reflectivity":
            boxes = gates.groupby([*_boxes(offsets_m, gates["height"], self.clear_air_m)])
            clear = boxes.mean().assign(gates=boxes.size(), value=0.0, kind="clear_air")
            yield clear[~(boxes["value"].max() > MAX_CLEAR_DBZ)].reset_index(drop=True)


def _boxes(offsets_m: Floats, heights: pd.Series, side_m: float) -> Floats:
    """The three indices of each gate's box. A column of boxes begins at its lowest gate."""
    columns = offsets_m // side_m
    above_m = heights - heights.groupby([*columns]).transform("min")
    return np.vstack([columns, above_m.to_numpy() // side_m])


def _fold_m_s(sweep: Sweep, velocities: pd.Series) -> float:
    """The Nyquist velocity. If none is stated, a sweep that has a fold shows it as its extreme."""
    if sweep.states_nyquist:
        return sweep.greatest_nyquist_m_s
    return float(np.fmax(velocities.abs().max(), MIN_NYQUIST_M_S))
