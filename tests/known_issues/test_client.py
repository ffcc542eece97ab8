"""Open bugs of the Python client."""

import numpy as np
import pytest

import stratus
from cluster.test_table_files import TABLE, grid, initial, model
from known_issues.marks import defect, open_bug
from model.test_cross_check_scope import differs, leading
from stratus.client.sending import Sender


@open_bug("wrong answer", "P91")
def test_a_file_that_two_clients_send_through_two_folders_counts_once(
    cluster, name, tmp_path, monkeypatch
):
    """Two clients that ingest a folder and its parent at the same moment count a file twice."""
    (tmp_path / "day").mkdir()
    TABLE.to_parquet(tmp_path / "day/a.parquet")
    sim = cluster.simulation(name, model, initial, grid=grid)

    def overtaken(sender, batch):
        monkeypatch.undo()
        cluster.open(name).ingest(tmp_path)
        return sender._upload(batch)

    monkeypatch.setattr(Sender, "_upload", overtaken)
    sim.ingest(tmp_path / "day")
    with defect():
        assert len([*sim.batches()]) == 1


@open_bug("other", "P128")
def test_a_small_statistic_is_compared_too():
    """The cross-check passes any difference in a statistic or a diagnostic of under 1e-7."""
    model = stratus.Model({"a": "f8"}, {"a": "f8"}, statistics={"q": stratus.Sum()})
    model.trigger(lambda obs, state, emit: emit.statistics(q=1e-8 * leading(obs.a)))
    model.aggregate(lambda cell, total: None)
    with defect(pytest.fail.Exception), differs():
        stratus.reference(model, {"a": np.zeros(4)}, [(1, {"x": [1], "a": [3]})])
