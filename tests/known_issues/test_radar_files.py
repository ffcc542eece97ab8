"""Open bugs of the readers of radar files."""

import pytest

import stratus
from client import radar_files as write
from client.radar_files import GRID, ODIM_DBZH
from client.test_radar_gaps import CONVERTED, codes, uf_sweeps
from known_issues.marks import defect, open_bug
from stratus import radar


@open_bug("wrong answer", "P138")
def test_a_lost_code_that_is_a_usual_reflectivity_is_no_measurement(tmp_path):
    """The source's `undetect` was -2000, which xradar has replaced. That number means -20 dBZ."""
    what = ODIM_DBZH | {"gain": 0.01, "offset": 0.0, "nodata": -32768.0, "undetect": 32767.0}
    path = write.odim(tmp_path / "volume", [[(what, codes(4000, -2000, "i2"))]], CONVERTED)
    table = radar.read(path, GRID).table
    with defect():
        assert len(table) == 36 * 20


@open_bug("wrong answer", "P139")
def test_uf_that_is_cut_between_two_sweeps_is_refused(tmp_path):
    """The first sweep alone is read as a whole volume."""
    first, _ = uf_sweeps(path := tmp_path / "volume")
    path.write_bytes(first)
    with defect(pytest.fail.Exception), pytest.raises(stratus.InvalidError):
        radar.read(path, GRID)
