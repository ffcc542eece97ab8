"""A date or a duration is read as it was meant, or refused."""

import numpy as np
import pytest
import xarray as xr

from stratus import InvalidError, TimeAxis
from stratus.client.iterations import commit_at, first_iteration
from stratus.time_axis import with_times

NUMBERS = [5400, np.int32(5400), np.int16(5400), np.float32(5400), xr.DataArray(5400)]


@pytest.mark.parametrize("step", [*NUMBERS, "1.5h", "1h 30min", "PT1H30M", "0 days 01:30:00"])
def test_a_step_has_its_length_in_any_type(step):
    assert TimeAxis.of(None, step).step_ns == 5400 * 10**9


@pytest.mark.parametrize(
    "duration", ["1,5h", "PT0.5H", "P1M", "90", "", np.timedelta64(5), np.timedelta64("NaT", "s")]
)
def test_a_duration_that_would_be_misread_is_refused(duration):
    with pytest.raises(InvalidError, match="is a duration"):
        TimeAxis.of(None, 1).locate(duration)


@pytest.mark.parametrize("start", ["20260501T12", "2026-05-01 12:00 UTC", "2026-05-01T14:00+02:00"])
def test_a_date_may_have_any_usual_form_of_iso_8601(start):
    assert TimeAxis.of(start, 1).times(0) == np.datetime64("2026-05-01T12")


@pytest.mark.parametrize("date", ["1.2.2026", "26-05-01", "12:00", "2026-05-01 12:00 UTC+2"])
def test_a_date_that_needs_a_guess_is_refused(date):
    with pytest.raises(InvalidError, match="ISO 8601"):
        first_iteration(date, TimeAxis.of("2000-01-01", "1h"))


def test_a_datasets_own_coordinates_name_its_commit():
    axis = TimeAxis.of("2026-05-01", "1h")
    state = with_times(xr.Dataset(coords={"iteration": 3}), axis)
    assert commit_at(state.time, axis) == commit_at(state.iteration, axis) == 3
    assert first_iteration(state.time + np.timedelta64(2, "h"), axis) == 5
    assert TimeAxis.of(state.time, "1h").times(0) == state.time
