"""Open bugs of the Python client."""

from cluster.test_table_files import TABLE, grid, initial, model
from known_issues.marks import defect, open_bug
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
