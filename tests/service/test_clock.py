"""A wrong clock gives no analysis its date, and makes no file old."""

import subprocess
from pathlib import Path

import pytest

import stratus
from cluster.cases import eventually
from service.office import Office
from service.running import CASE, Service

YEAR_S = 365 * 86_400


@pytest.mark.parametrize("shift_s", [YEAR_S, -YEAR_S])
def test_files_and_cycles_wait_while_the_clock_is_wrong(
    cluster, name, tmp_path, monkeypatch, shift_s
):
    def set_right_after_a_complaint():
        eventually(lambda: "clock is" in service.log.read_text()[seen:])
        shift.write_text("0")
        eventually(lambda: any(file in it.stratus_inputs for it in service.analyses()))

    source, library = Path(__file__).parents[1] / "audit/clock.c", tmp_path / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    service = Service(cluster, tmp_path, name, "--every", "1s", "--deadline", "5min")
    (shift := tmp_path / "shift").write_text(str(shift_s))
    seen = 0
    service.deliver(file := "at-the-start.parquet", CASE.batch(0))
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("STRATUS_CLOCK_FAULT", str(shift))
        service.__enter__()
    try:
        set_right_after_a_complaint()
        seen = len(service.log.read_text())
        shift.write_text(str(shift_s))
        service.deliver(file := "after-a-jump.parquet", CASE.batch(1))
        set_right_after_a_complaint()
    finally:
        service.__exit__()
    dates = [it.time.values.astype("M8[s]").astype(int) for it in service.analyses()]
    assert max(dates) - min(dates) < YEAR_S / 2
    assert not service.names("rejected")


def test_no_file_is_rejected_after_an_analysis_that_is_dated_far_ahead(cluster, name, tmp_path):
    office = Office(cluster, name, tmp_path, backlog="merge")
    office.run(24 * 365, until=1)
    file = office.deliver("a.parquet", [1], 2)
    with pytest.raises(stratus.ConflictError, match="ahead of the clock"):
        office.run(2)
    assert file.exists()
