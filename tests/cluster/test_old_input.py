"""What an earlier release sent never counts again, though it was named or read otherwise.

`formats/test_recordings.py` shows the same on the folders that those releases wrote.
"""

import pytest

import stratus
from cluster.test_batch_ids import SHAPE, counted, counting, rows
from cluster.test_table_files import refused
from cluster.test_whole_tables import written
from stratus.client import listing
from stratus.client.ingestion import Ingestion
from stratus.client.transport import Transport

HASH = "0123456789abcdef" * 2


@pytest.fixture
def sim(cluster, name):
    return cluster.simulation(name, counting(reach=0, lifetime=1), {"count": 0}, shape=SHAPE)


@pytest.fixture
def upgrade(cluster, sim, monkeypatch):
    """Gives a new handle, to which the batches so far are old. They must have no keys."""

    def upgraded():
        count, get = sim.status()["batch_count"], Transport.json

        def aged(*arguments, **options):
            answer = get(*arguments, **options)
            for ack in answer.get("batches", [answer]):
                if ack.get("sequence", count) < count:
                    ack["is_from_earlier_release"] = True
            return answer

        monkeypatch.setattr(Transport, "json", aged)
        return cluster.open(sim.name)

    return upgraded


@pytest.mark.parametrize("id", [HASH, f"rows-{HASH}"])
def test_any_table_needs_an_id_beside_an_old_default_id(sim, upgrade, tmp_path, id):
    sim.observe(rows(3), id)
    sim.run(1)
    sim = upgrade()
    for handle in sim, sim.fork(f"{sim.name}-fork"):
        for table in rows(3), rows(2).to_pandas(), written(tmp_path / "a.csv", rows(1).to_pandas()):
            with pytest.raises(stratus.ConflictError, match=f"such as {id}"):
                handle.observe(table)
        assert counted(handle) == 3
    assert [sim.observe(rows(2), "new").sequence, sim.observe(rows(2), at=5).sequence] == [1, 2]


def test_tables_need_no_ids_once_all_the_old_ones_are_accounted_for(sim, upgrade):
    acks = [sim.observe(rows(it)) for it in (1, 2)]
    sim.run(1)
    sim = upgrade()
    assert sim.observe(rows(1), if_equal="same") == acks[0]
    with pytest.raises(stratus.ConflictError, match=acks[1].id):
        sim.observe(rows(3))
    assert sim.observe(rows(2), if_equal="same") == acks[1]
    assert sim.observe(rows(3)).sequence == 2


def test_ids_of_this_release_that_look_like_old_ones_refuse_nothing(cluster, sim):
    sim.observe(rows(1), HASH)
    sim.assign({"count": 1}, HASH[::-1])
    sim = cluster.open(sim.name)
    assert [sim.observe(rows(2)).sequence, sim.assign({"count": 2}).sequence] == [2, 3]


@pytest.mark.parametrize(
    "sent",
    [
        {"latest.parquet": (0, 10)},
        {"latest/a.parquet": (0, 4), "latest/a.parquet#4": (4, 4), "latest/a.parquet#8": (8, 2)},
        {"latest/a.parquet": (0, 4)},
        {"link.parquet#3": (3, 7)},
        {"a.csv": (0, 10)},
    ],
)
def test_a_file_that_was_sent_under_another_id_is_refused_and_can_be_finished(
    sim, upgrade, tmp_path, sent
):
    for id, span in sent.items():
        sim.observe(rows(10).slice(*span), id)
    sim = upgrade()
    written(tmp_path / "a.parquet", rows(10).to_pandas())
    name = next(iter(sent)).partition("#")[0]
    refused(sim, tmp_path, f"a.parquet may be the file that was sent as {name}", batch_rows=4)
    sim.ingest(tmp_path, batch_rows=4, if_equal="same")
    assert counted(sim) == 10


def test_an_old_file_is_known_by_its_path_and_an_equal_new_one_counts(sim, upgrade, tmp_path):
    for file in "monday/a.parquet", "b.parquet":
        name = written(tmp_path / file, rows(10).to_pandas()).name
        sim.ingest([(name, rows(6)), (f"{name}#6", rows(10).slice(6))])
    sim = upgrade()
    for file in "tuesday/a.parquet", "c.parquet":
        written(tmp_path / file, rows(10).to_pandas())
    assert sim.ingest(tmp_path) == sim.ingest(tmp_path)
    assert counted(sim) == 40


@pytest.mark.parametrize("id", ["scan", "done/scan", "in/scan"])
def test_a_volume_that_now_gives_other_rows_is_refused(sim, upgrade, tmp_path, id):
    sim.observe(rows(3), id)
    sim = upgrade()
    (tmp_path / "done").mkdir()
    (tmp_path / "done/scan").touch()
    files = listing.Listing([tmp_path], "refuse", only_tables=False).files
    ingestion = Ingestion(sim._sender(), sim._stored, files, 9, lambda _: rows(2))
    with pytest.raises(stratus.ConflictError):
        ingestion.send_volume(*files, rows(2))
    assert counted(sim) == 3
