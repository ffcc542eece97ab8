"""What would give a wrong answer is refused by a simulation, and by the command that runs one."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr
from click.testing import CliRunner

import stratus
from client import radar_files
from client.test_radar_folds import DBZ, along, folded
from stratus.cli.run import run
from stratus.client.transport import Request
from stratus.models import letkf

JOB = f"""
import stratus
model, initial = stratus.models.storm, dict(u=25, v=0, w=0, dbz=30)
grid = stratus.Grid.around(*{radar_files.SITE[:2]}, shape=(3, 41, 41), spacing=1000)
"""


def test_the_command_unfolds_a_volume_once_it_is_said_to_be_whole(cluster, name, tmp_path):
    fields = [("DZ", 0, 0, 500, DBZ), ("VR", 0, 0, 500, 100 * folded(along(25), 16))]
    volume = radar_files.uf(tmp_path / "volume", fields, nyquist_m_s=16)
    (job := tmp_path / f"{name}.py").write_text(JOB)
    words = [*map(str, (job, volume, "--cluster", cluster.dir, "--until", 5))]
    assert "--radar-whole" in str(CliRunner().invoke(run, words).exception)
    assert not [*cluster.open(name).batches()]
    assert "unfolded 8,000 velocities" in CliRunner().invoke(run, [*words, "--radar-whole"]).output
    np.testing.assert_allclose(cluster.open(name).read(5).u, 25, atol=0.1)


def test_a_column_in_other_units_than_its_field_is_refused(cluster, name):
    model = stratus.Model({"t": "f8"}, {"t": "f8"})
    model.aggregate(lambda cell, total: None)
    initial = xr.Dataset({"t": ("x", [280.0], {"units": "K"})})
    sim = cluster.simulation(name, model, initial)
    table = xr.Dataset({"x": ("row", [0]), "t": ("row", [7.0], {"units": "degC"})})
    for send in sim.observe, lambda it: stratus.reference(model, initial, [(1, it)]):
        with pytest.raises(stratus.InvalidError, match="`t` is in degC, but the state's"):
            send(table)
    assert not [*sim.batches()]
    assert sim.observe(table.assign(t=table.t.assign_attrs(units="kelvin"))).rows == 1


def test_an_old_filter_that_is_known_to_be_wrong_does_not_run_on(cluster, name, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setitem(stratus.Model.compile.__kwdefaults__, "interface", 3)
        model = letkf(2, 2, fields=["t"])
        cluster.simulation(name, model, {"t": 0}, shape=[4], periodic=True)
    with pytest.raises(stratus.ConflictError, match="counts a row twice"):
        (sim := cluster.open(name)).run(1)
    assert sim.committed == 0


def test_sparks_dates_keep_their_years_and_periods_are_refused(cluster, name, tmp_path):
    model = stratus.Model({"time": "f8"}, {"time": "f8"}, {"add": stratus.Sum()})

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), add=obs.time)

    @model.aggregate
    def aggregate(cell, total):
        cell.time = total.add

    sim = cluster.simulation(name, model, {"time": 0}, shape=(2,))
    dates = np.array(["1659-01-01", "2300-01-01"], "M8[s]")
    table, path = pa.table({"x": [0, 1], "time": dates}), tmp_path / "spark.parquet"
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    sim.observe(path, id="read by a node")
    for state in sim.run(until=1), stratus.reference(model, {"time": [0, 0]}, [(1, path)], until=1):
        assert state.time.values.tolist() == dates.astype("i8").tolist()

    pd.DataFrame({"x": [0], "time": pd.PeriodIndex(["2026-05"], freq="M")}).to_parquet(path)
    request = Request(
        "POST",
        f"/v1/simulations/{name}/batches/months",
        (memoryview(path.read_bytes()),),
        kind="batch",
    )
    with pytest.raises(stratus.InvalidError, match=r"'time' has the type pandas\.period"):
        cluster._transport.send(request)
