"""What an earlier release sent never counts again, though it was named or read otherwise.

`formats/test_recordings.py` shows the same on the folders that those releases wrote.
"""

from dataclasses import replace

import pytest

import stratus
from cluster.test_batch_ids import SHAPE, counted, counting, rows
from cluster.test_table_files import refused, saying
from cluster.test_whole_tables import written
from stratus.client import listing
from stratus.client.ingestion import Ingestion
from stratus.client.table_files import InputFile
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
    assert sim.observe(rows(2), "new").sequence == 1


def test_any_table_needs_an_id_beside_a_default_id_of_0_3_0(cluster, sim):
    sim.observe(rows(3), f"rows-{HASH}-at2")
    with pytest.raises(stratus.ConflictError, match="give every new table an id"):
        cluster.open(sim.name).observe(rows(3))


@pytest.mark.parametrize(
    ("change", "given"),
    [
        (lambda it: it, "."),
        (lambda it: it, "in/monday"),
        (lambda it: it.rename(it.with_name("b.parquet")), "in"),
        (lambda it: it.rename(it.parents[1] / it.name), "in"),
        (lambda it: rows(4).to_pandas().to_parquet(it, compression="gzip"), "in"),
        (lambda it: written(it, rows(4, t=1).to_pandas()), "in/monday"),
    ],
)
def test_a_file_of_0_3_0_is_known_by_its_id_and_bytes_and_else_refused(
    sim, tmp_path, change, given
):
    path = written(tmp_path / "in/monday/a.parquet", rows(4).to_pandas())
    marks = {"key": HASH[:16], "source": InputFile.of(path).hashes().named(path.name)}
    sender = sim._sender()
    ack = sender.send(replace(sender.prepare(path, "monday/a.parquet"), options=marks))
    assert sim.ingest(tmp_path / "in") == [ack] == [*sim.batches()]
    change(path)
    refused(sim, tmp_path / given)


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
    refused(sim, tmp_path, f"a.parquet has .* that was sent as {name}", batch_rows=4)
    sim.ingest(tmp_path, batch_rows=4, if_equal=saying("same", tmp_path))
    assert counted(sim) == 10


def test_an_old_file_is_known_by_its_path_and_an_equal_new_one_counts(sim, upgrade, tmp_path):
    for file in "monday/a.parquet", "b.parquet":
        name = written(tmp_path / file, rows(10).to_pandas()).name
        sim.ingest([(name, rows(6)), (f"{name}#6", rows(10).slice(6))])
    sim = upgrade()
    for file in "tuesday/a.parquet", "c.parquet":
        written(tmp_path / file, rows(10).to_pandas())
    refused(sim, tmp_path)
    answers = saying("new", tmp_path) | saying("same", tmp_path / "monday")
    del answers[tmp_path / "b.parquet"]
    assert sim.ingest(tmp_path, if_equal=answers) == sim.ingest(tmp_path)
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
