"""Folders of Parquet and CSV files: every row counts once, or its file is named."""

import hashlib
import json
import subprocess
import sys
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratus
from stratus.client import listing
from stratus.client.ingestion import Ingestion
from stratus.client.sending import Sender
from stratus.client.stored_batches import StoredBatches
from stratus.client.table_files import InputFile
from stratus.client.transport import Request

model = stratus.Model({"t": "f8"}, {"t": "f8", "day": "i4"}, {"t": stratus.Max()}, lifetime=1)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.y), int(obs.x), t=obs.t + obs.day)


@model.aggregate
def aggregate(cell, total):
    cell.t = max(cell.t, total.t)


grid = stratus.Grid.geographic([0, 1], [0, 1, 2, 3])
initial = {"t": 0.0}
TABLE = pd.DataFrame({"y": 0.0, "x": [0.0, 1, 2, 3], "t": 0.5, "day": [1, 1, 2, 2]})
RESULT = [1.5, 1.5, 2.5, 2.5]


@pytest.fixture
def simulation(cluster, name):
    return cluster.simulation(name, model, initial, grid=grid)


def outcome(simulation):
    return sum(ack.rows for ack in simulation.batches()), simulation.run(1).t[0].values.tolist()


def jobs(simulation, files, batch_rows, small=False, answers=None):
    """What a client that looks now would send, whenever it gets to it."""
    ingestion = Ingestion(simulation._sender(), StoredBatches(), files, batch_rows, None, answers)
    return list(ingestion.jobs(files, 1, small=small))


def saying(word, folder):
    """The same answer for each file of a folder."""
    return dict.fromkeys(folder.glob("**/*.*"), word)


def refused(simulation, source, match="if_equal", error=stratus.ConflictError, **options):
    """Requires that `ingest` raises, and adds nothing."""
    before = [*simulation.batches()]
    with pytest.raises(error, match=match):
        simulation.ingest(source, **options)
    assert [*simulation.batches()] == before


@pytest.mark.parametrize("batch_rows", [1, 100])
def test_partitions_give_their_columns_and_count_once(simulation, tmp_path, batch_rows):
    TABLE.to_parquet(tmp_path, partition_cols=["day"], basename_template="part-{i}.parquet")
    (tmp_path / "_SUCCESS").touch()
    acks = simulation.ingest(tmp_path, batch_rows=batch_rows)
    assert acks[0].id == "day=1/part-0.parquet"
    assert simulation.ingest(sorted(tmp_path.glob("*/*"))) == acks
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("folders", [["a", "."], [".", "a"]])
def test_a_file_counts_once_through_whichever_folder_it_is_found(simulation, tmp_path, folders):
    for folder, rows in ("a", TABLE[:2]), ("b", TABLE[2:]):
        (tmp_path / folder).mkdir()
        rows.to_parquet(tmp_path / folder / "obs.parquet")
    for folder in folders:
        simulation.ingest(tmp_path / folder, batch_rows=1)
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("batch_rows", [1, 100])
@pytest.mark.parametrize(("slow", "quick"), [("day", "."), (".", "day")])
def test_a_file_that_two_clients_send_through_two_folders_counts_once(
    cluster, simulation, tmp_path, monkeypatch, slow, quick, batch_rows
):
    (tmp_path / "day").mkdir()
    TABLE.to_parquet(tmp_path / "day/a.parquet")

    def overtaken(sender, batch):
        monkeypatch.undo()
        cluster.open(simulation.name).ingest(tmp_path / quick, batch_rows=batch_rows)
        return sender._upload(batch)

    monkeypatch.setattr(Sender, "_upload", overtaken)
    acks = simulation.ingest(tmp_path / slow)
    assert {*acks} == {*simulation.batches()}
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("folder", ["é/" * 80, "tab\there", "x" * 255], ids=len)
def test_any_folder_may_lie_above_the_one_that_is_ingested(simulation, tmp_path, folder):
    (tmp_path / folder).mkdir(parents=True)
    TABLE.to_parquet(tmp_path / folder / "a.parquet")
    simulation.ingest(tmp_path / folder)
    assert outcome(simulation) == (4, RESULT)


def test_a_partition_counts_above_a_plain_folder_too(simulation, tmp_path):
    for day in 1, 2:
        (folder := tmp_path / f"day={day}/radar").mkdir(parents=True)
        TABLE.drop(columns="day").to_parquet(folder / "part.parquet")
        assert simulation.ingest(folder)[0].id == f"day={day}/radar/part.parquet"
    simulation.ingest(tmp_path)
    assert outcome(simulation) == (8, [2.5] * 4)


def test_a_csv_file_that_is_converted_after_it_was_sent_counts_once(simulation, tmp_path):
    TABLE.to_csv(tmp_path / "a.csv", index=False)
    acks = simulation.ingest(tmp_path)
    TABLE.to_parquet(tmp_path / "a.parquet")
    refused(simulation, tmp_path, "two formats", stratus.InvalidError)
    (tmp_path / "a.csv").unlink()
    refused(simulation, tmp_path)
    assert simulation.ingest(tmp_path, if_equal=saying("same", tmp_path)) == acks
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("kept", [1, 3])
def test_a_file_that_has_lost_its_last_batches_is_a_conflict(simulation, tmp_path, kept):
    TABLE.to_parquet(path := tmp_path / "a.parquet")
    simulation.ingest(path, batch_rows=1)
    TABLE[:kept].to_parquet(path)
    refused(simulation, path)
    refused(simulation, path, "fewer rows than were sent", batch_rows=1, if_equal="same")


@pytest.mark.parametrize("folder", ["day", ""])
def test_a_lone_first_batch_of_another_size_does_not_count_again(simulation, tmp_path, folder):
    (tmp_path / "day").mkdir()
    TABLE.to_parquet(tmp_path / "day/a.parquet")
    simulation.observe(TABLE[:1], id="a.parquet")
    same = saying("same", tmp_path)
    refused(simulation, tmp_path / folder, "give batch_rows=1" if folder else "if_equal")
    refused(simulation, tmp_path / folder, "give batch_rows=1", if_equal=same)
    simulation.ingest(tmp_path / folder, batch_rows=1, if_equal=same)
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("folder", ["day", ""])
def test_a_file_goes_on_after_its_first_batch_with_any_batch_rows(
    simulation, tmp_path, folder, monkeypatch
):
    (tmp_path / "day").mkdir()
    TABLE.to_parquet(tmp_path / "day/a.parquet")
    with monkeypatch.context() as interrupted:
        interrupted.setattr(Ingestion, "_send_after", lambda *_: sys.exit())
        with pytest.raises(SystemExit):
            simulation.ingest(tmp_path / "day", batch_rows=1)
    assert [ack.rows for ack in simulation.ingest(tmp_path / folder)] == [1] * 4
    assert outcome(simulation) == (4, RESULT)


def test_a_larger_first_batch_is_known_through_another_folder(simulation, tmp_path):
    (tmp_path / "day").mkdir()
    TABLE.to_parquet(tmp_path / "day/a.parquet")
    simulation.observe(TABLE[:3], id="a.parquet")
    refused(simulation, tmp_path, batch_rows=2)
    same = saying("same", tmp_path)
    refused(simulation, tmp_path, "first sent with other values", batch_rows=2, if_equal=same)


def test_a_file_with_dropped_rows_is_known_through_another_folder(simulation, tmp_path):
    (tmp_path / "day").mkdir()
    TABLE.assign(x=[0.0, 1, 2, 99]).to_parquet(tmp_path / "day/a.parquet")
    simulation.ingest(tmp_path / "day", invalid="drop")
    with pytest.raises(stratus.InvalidError, match=r"^a\.parquet"):
        simulation.ingest(tmp_path, batch_rows=2)
    assert len([*simulation.batches()]) == 1


def test_a_comparison_that_is_killed_makes_no_file_count_again(simulation, tmp_path, monkeypatch):
    (tmp_path / "all/day").mkdir(parents=True)
    TABLE.to_parquet(tmp_path / "all/day/a.parquet")
    simulation.ingest(tmp_path / "all/day")
    # With the same bytes, no comparison would be needed.
    TABLE.to_parquet(tmp_path / "all/day/a.parquet", compression="gzip")
    (killed := tmp_path / "killed").write_text("#!/bin/sh\nkill -9 $$\n")
    killed.chmod(0o755)
    monkeypatch.setattr("stratus.binary.path", lambda: killed)
    with pytest.raises(stratus.LaunchError, match="Signal 9"):
        simulation.ingest(tmp_path / "all")
    monkeypatch.undo()
    assert outcome(simulation) == (4, RESULT)


def test_a_file_in_a_partition_is_not_taken_for_one_outside_it(simulation, tmp_path):
    TABLE.to_parquet(tmp_path / "a.parquet")
    simulation.ingest(tmp_path)
    (tmp_path / "site=2").mkdir()
    TABLE.to_parquet(tmp_path / "site=2/a.parquet")
    refused(simulation, tmp_path / "site=2")
    simulation.ingest(tmp_path, if_equal=saying("new", tmp_path / "site=2"))
    assert [ack.id for ack in simulation.batches()] == ["a.parquet", "site=2/a.parquet"]


def test_a_fork_drops_no_file_for_one_outside_its_partition(simulation, tmp_path):
    (tmp_path / "hour=2").mkdir()
    TABLE.to_parquet(path := tmp_path / "hour=2/a.parquet")
    simulation.observe(TABLE, "a.parquet")
    simulation.run(1)
    fork = simulation.fork(f"{simulation.name}-fork")
    refused(fork, tmp_path)
    assert [fork.observe(path, "hour=2/a.parquet")] == fork.ingest(tmp_path)


def test_a_file_that_equals_anothers_first_batch_does_not_take_its_id(simulation, tmp_path):
    for folder, rows in ("0", 2), ("1", 4):
        (tmp_path / folder).mkdir()
        TABLE[:rows].to_parquet(tmp_path / folder / "a.parquet")
    for folder in tmp_path / "1", tmp_path:
        simulation.ingest(folder, batch_rows=2)
    assert outcome(simulation) == (6, RESULT)


@pytest.mark.parametrize("inner", ["obs/site=3", "lr=0.1/project/obs", f"lr=0.1/{'a' * 250}/obs"])
def test_a_file_below_a_partition_counts_once_through_a_link(simulation, tmp_path, inner):
    (folder := tmp_path / inner).mkdir(parents=True)
    TABLE.to_parquet(folder / "a.parquet")
    (link := tmp_path / "latest").symlink_to(folder)
    assert simulation.ingest(link) == simulation.ingest(folder.parent)


@pytest.mark.filterwarnings("ignore::stratus.SkippedFilesWarning")
@pytest.mark.parametrize(
    ("link", "real", "other", "order"),
    [
        ("obs", "year=6/obs", "obs/hour=3", 1),
        ("obs", "year=6/obs", "obs/hour=3", -1),
        ("seed=1/in", "data", "data", -1),
    ],
)
def test_a_file_has_the_same_partitions_through_a_link(
    simulation, tmp_path, link, real, other, order
):
    (tmp_path / real / "hour=3").mkdir(parents=True)
    TABLE.to_parquet(tmp_path / real / "hour=3/a.parquet")
    (tmp_path / link).parent.mkdir(exist_ok=True)
    (tmp_path / link).symlink_to(tmp_path / real)
    first, second = [tmp_path / link, tmp_path / other][::order]
    acks = simulation.ingest(first)
    assert (
        simulation.ingest(second, if_equal=saying("same", second) if "seed" in link else None)
        == acks
    )
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize(("link", "real"), [("day={}/radar", "r{}"), ("day={}", "a={}/day=9")])
def test_a_partition_that_leads_to_a_link_gives_its_column(simulation, tmp_path, link, real):
    for day, rows in TABLE.groupby("day"):
        (target := tmp_path / real.format(day)).mkdir(parents=True)
        rows.drop(columns="day").to_parquet(target / "a.parquet")
        (given := tmp_path / link.format(day)).parent.mkdir(exist_ok=True)
        given.symlink_to(target)
        simulation.ingest(given)
    assert outcome(simulation) == (4, RESULT)


def test_a_namesake_in_the_parent_folder_makes_no_file_count_again(simulation, tmp_path):
    (tmp_path / "day").mkdir()
    TABLE.to_parquet(tmp_path / "day/a.parquet")
    TABLE[:1].to_parquet(tmp_path / "a.parquet")
    first = simulation.ingest(tmp_path / "day")
    refused(simulation, tmp_path)
    assert simulation.ingest(tmp_path, if_equal={tmp_path / "a.parquet": "new"})[1:] == first
    assert outcome(simulation) == (5, RESULT)


@pytest.mark.parametrize("other", ["a.parquet", "a.csv.gz", "a.xlsx"])
def test_two_tables_of_one_name_are_refused(simulation, tmp_path, other):
    TABLE[:2].to_csv(tmp_path / "a.csv", index=False)
    (TABLE[2:].to_parquet if other == "a.parquet" else TABLE[2:].to_csv)(tmp_path / other)
    refused(simulation, tmp_path, "away", stratus.InvalidError)
    if other != "a.xlsx":
        refused(simulation, [*tmp_path.iterdir()], "two formats", stratus.InvalidError)


def test_a_new_parquet_file_may_have_the_name_of_a_csv_file_that_was_sent(simulation, tmp_path):
    simulation.observe(TABLE[:2], "a.csv")
    TABLE[2:].to_parquet(tmp_path / "a.parquet")
    assert [ack.id for ack in simulation.ingest(tmp_path)] == ["a.parquet"]
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize(
    "records",
    [
        "_delta_log/00000000000000000000.json",
        ".hoodie/hoodie.properties",
        "metadata/00001-a.metadata.json",
        "snapshot/snapshot-1",
        "_spark_metadata/0",
    ],
)
def test_the_files_of_a_table_with_a_log_are_refused(simulation, tmp_path, records):
    for path in tmp_path / "lake/table" / records, tmp_path / "lake/table/data/a.parquet":
        path.parent.mkdir(parents=True)
        TABLE.to_parquet(path)
    (tmp_path / "link").symlink_to(path.parent)
    for source in (
        [path],
        path.parent,
        tmp_path / "lake/table",
        tmp_path / "lake",
        tmp_path / "link",
    ):
        refused(simulation, source, "own reader", stratus.InvalidError)


@pytest.mark.parametrize(("if_equal", "rows"), [("same", 4), ("new", 8)])
def test_a_file_that_may_have_been_moved_is_refused_until_the_caller_says(
    simulation, tmp_path, if_equal, rows
):
    (tmp_path / "monday").mkdir()
    TABLE.to_parquet(tmp_path / "monday/a.parquet")
    simulation.ingest(tmp_path, batch_rows=3)
    (tmp_path / "monday").rename(tmp_path / "tuesday")
    refused(simulation, tmp_path)
    refused(simulation, tmp_path, if_equal=if_equal)
    for answers in saying(if_equal, tmp_path), saying(if_equal, tmp_path), None:
        simulation.ingest(tmp_path, if_equal=answers)
    assert outcome(simulation) == (rows, RESULT)


def test_equal_files_count_once_each_when_two_clients_send_them_at_once(simulation, tmp_path):
    for day in "in/monday", "in/tuesday", "in/friday":
        (tmp_path / day).mkdir(parents=True)
        TABLE.to_parquet(tmp_path / day / "a.parquet")
    late = jobs(simulation, listing.tables(tmp_path, "refuse"), 100)
    acks = simulation.ingest(tmp_path / "in")
    for job in late:
        with pytest.raises(stratus.ConflictError):
            job()
    assert simulation.ingest(tmp_path) == acks
    assert outcome(simulation) == (12, RESULT)


def test_a_files_digest_and_key_never_change(simulation, tmp_path):
    (tmp_path / "day=1").mkdir()
    (path := tmp_path / "day=1/a.csv").write_text("y,x,t\n0,0,1\n")
    simulation.ingest(tmp_path)
    (stored,) = simulation._batches_as_json(0)
    place = json.dumps([str(path.resolve()), {"day": "1"}]).encode()
    assert stored["source"] == "f11e" + hashlib.sha256(place).hexdigest()[4:16]
    assert stored["key"] == "459c43ce3da354fc"
    assert InputFile.of(path).hashes().named("a.csv") == "1338f66773452c24"


def test_each_file_of_a_folder_is_taken_or_named(simulation, tmp_path):
    (deep := tmp_path / "2026" / "05").mkdir(parents=True)
    TABLE[:1].to_parquet(tmp_path / "a.PARQUET")
    TABLE[1:].to_csv(deep / "b.csv")
    for name in "_early.csv", "notes.txt":
        TABLE.to_csv(tmp_path / name)
    (tmp_path / "scan.zarr").mkdir()
    (deep / "loop").symlink_to(tmp_path)
    with pytest.warns(stratus.SkippedFilesWarning) as warned:
        acks = simulation.ingest(tmp_path, batch_rows=2, links="follow")
    assert [ack.id for ack in acks] == ["2026/05/b.csv", "2026/05/b.csv#2", "a.PARQUET"]
    named = {line.split()[0].rpartition("/")[2] for line in str(warned[0].message).splitlines()}
    assert named == {"_early.csv", "notes.txt", "scan.zarr", "loop"}
    assert outcome(simulation) == (4, RESULT)


def test_no_row_is_sent_of_a_csv_file_that_cannot_be_read_to_its_end(simulation, tmp_path):
    (path := tmp_path / "a.csv").write_text(TABLE.to_csv(sep=";", decimal=",") + "4;0;0;warm;1\n")
    with pytest.raises(stratus.InvalidError, match="line 6: 'warm'"):
        simulation.ingest(stratus.Csv(tmp_path, decimal=","), batch_rows=1)
    TABLE.to_csv(path)
    assert [simulation.observe(path, "a.csv")] == simulation.ingest(path)
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("form", ["file", "frame", "places", "request"])
def test_decimals_become_the_nearest_floats(simulation, tmp_path, form):
    texts = ["0.3", "12.35", "1234567.000000000001", "0.000000000007"]
    decimals = {"t": (texts, 12), "day": ("0000", 0), "y": ("0000", 2), "x": ("0123", 0)}
    table = pa.table(
        {k: pa.array(map(Decimal, v), pa.decimal128(20, s)) for k, (v, s) in decimals.items()}
    )
    pq.write_table(table, path := tmp_path / "a.parquet")
    places = table.rename_columns(["t", "day", "latitude", "longitude"])
    if form == "request":
        simulation._transport.send(
            Request("POST", f"{simulation._path}/batches/a", path.read_bytes())
        )
    else:
        simulation.observe({"file": path, "frame": places.to_pandas(), "places": places}[form])
    assert outcome(simulation) == (4, list(map(float, texts)))


def test_the_command_reads_subfolders_and_takes_the_options_of_csv(cluster, name, tmp_path):
    TABLE[:3].to_parquet(tmp_path, partition_cols=["day"])
    TABLE[3:].rename(columns={"t": "TMP"}).to_csv(tmp_path / "late.csv", sep=";", decimal=",")
    (tmp_path / ".unfinished.csv").touch()
    command = [sys.executable, "-m", "stratus", "run", __file__, tmp_path, "--name", name]
    command += ["--cluster", cluster.dir, "--csv-decimal", ",", "--csv-columns", "t", "TMP"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert "4 observations in 3 batches" in done.stdout, done.stderr
    assert ".unfinished.csv is left out" in done.stderr
    assert outcome(cluster.open(name)) == (4, RESULT)


def test_the_command_takes_the_edits_that_its_refusals_name(cluster, name, tmp_path):
    def run(*options):
        command = [sys.executable, "-m", "stratus", "run", __file__, tmp_path, "--name", name]
        command += ["--cluster", cluster.dir, *options]
        return subprocess.run(command, capture_output=True, text=True)

    (tmp_path / "_store").mkdir()
    TABLE.to_parquet(tmp_path / "_store/a.parquet")
    (tmp_path / "monday").symlink_to(tmp_path / "_store")
    assert "--links follow" in run().stderr
    assert run("--links", "follow").returncode == 0
    (tmp_path / "monday").unlink()
    (tmp_path / "_store").rename(tmp_path / "moved")
    assert "--if-equal" in run().stderr
    assert run("--if-equal", tmp_path / "moved/a.parquet", "same").returncode == 0
    assert run().returncode == 0
    assert outcome(cluster.open(name)) == (4, RESULT)


def test_a_file_that_equals_a_stored_one_counts_once_from_two_clients(simulation, tmp_path):
    for day in "in/monday", "in/tuesday":
        (tmp_path / day).mkdir(parents=True)
        TABLE.to_parquet(tmp_path / day / "a.parquet")
        if day == "in/monday":
            simulation.ingest(tmp_path)
    new = saying("new", tmp_path.resolve() / "in/tuesday")
    _, late = jobs(simulation, listing.tables(tmp_path, "refuse"), 100, answers=new)
    simulation.ingest(tmp_path / "in/tuesday", if_equal=new)
    with pytest.raises(stratus.ConflictError):
        late()
    assert outcome(simulation) == (8, RESULT)
