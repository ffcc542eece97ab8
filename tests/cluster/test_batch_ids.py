"""Each row counts once, however it is encoded or divided, and other tables count too."""

import contextlib
import itertools
import os
import subprocess
import sys
from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr

import stratus
from cluster.cases import counting, nudging
from cluster.test_table_files import jobs
from stratus.client import batches
from stratus.client.connections import VERSION_HEADERS, Attempt
from stratus.client.ingestion import Ingestion
from stratus.client.sending import Sender
from stratus.client.table_files import InputFile
from stratus.client.transport import segment

SHAPE = (2, 4, 4)
JOB = f"""
import stratus
from cluster.cases import counting, nudging
model, grid, initial = counting(reach=0, lifetime=1), stratus.Grid({SHAPE}), {{"count": 0}}
"""


@pytest.fixture
def simulation(cluster, name):
    return cluster.simulation(name, counting(reach=0, lifetime=1), {"count": 0}, shape=SHAPE)


def rows(count, t=0):
    ones = np.ones(count, "f4")
    return pa.table({"z": ones, "y": ones, "x": ones, "t": np.arange(count, dtype="f4") + t})


def counted(simulation):
    return sum(ack.rows for ack in simulation.batches())


def test_the_same_rows_under_one_id_count_once_in_any_form(simulation, tmp_path):
    times = pd.date_range("2026-05-01", periods=1001, freq="s", unit="s")
    frame = rows(1001).to_pandas().assign(site="KTLX", time=times)
    table = pa.Table.from_pandas(frame)
    frame.to_parquet(tmp_path / "table.parquet")
    forms = [
        frame,
        frame.astype({"site": "category", "t": "i8", "x": "f8", "time": "M8[ns]"}).iloc[:, ::-1],
        frame.set_index("time"),
        frame.set_axis(np.arange(1001) * 2),
        pa.concat_tables([table.slice(0, 500), table.slice(500)]),
        pa.concat_tables([table, table]).combine_chunks().slice(0, 1001),
        table.to_reader(max_chunksize=7),
        {name: column.tolist() for name, column in frame.items()},
        xr.Dataset({name: ("row", column.to_numpy()) for name, column in frame.items()}),
        tmp_path / "table.parquet",
    ]
    assert {simulation.observe(form, "scan").sequence for form in forms} == {0}


def write_uneven(path):
    """A file that Arrow reads in batches of many sizes, since they end with each row group."""
    table = rows(2500).append_column("site", pa.array(["a"] * 2500).dictionary_encode())
    with pq.ParquetWriter(path, table.schema) as writer:
        for start, stop in itertools.pairwise([0, 300, 1900, 2500]):
            writer.write_table(table[start:stop])


def test_a_file_with_a_categorical_column_can_be_sent_again(simulation, tmp_path):
    write_uneven(tmp_path / "a.parquet")
    assert simulation.ingest(tmp_path, batch_rows=1000) == simulation.ingest(tmp_path)
    assert [ack.rows for ack in simulation.ingest(tmp_path, batch_rows=1000)] == [1000, 1000, 500]
    assert counted(simulation) == 2500


@pytest.mark.parametrize("lost", [None, 0, 300, 1900])
def test_a_file_that_0_2_0_divided_unevenly_is_not_counted_again(simulation, tmp_path, lost):
    write_uneven(path := tmp_path / "a.parquet")
    start = 0
    for part in pq.ParquetFile(path).iter_batches(1000):
        if start != lost:
            simulation.observe(part, id=f"a.parquet#{start}")
        start += part.num_rows
    for batch_rows in 1000, 700:
        simulation.ingest(path, batch_rows=batch_rows)
        assert counted(simulation) == 2500


def test_a_file_that_0_2_0_divided_is_not_counted_again(simulation, tmp_path):
    table = rows(1000)
    pq.write_table(table, tmp_path / "a.parquet")
    for first in 0, 800:
        simulation.observe(table.slice(first, 400), id=f"a.parquet#{first}")
    for batch_rows in 400, 300, 5000:
        simulation.ingest(tmp_path, batch_rows=batch_rows)
        assert counted(simulation) == 1000


def half_sent(simulation, path, kept):
    """Sends the batches at these positions as 0.2.0 did, and returns the file's rows."""
    start = 0
    for position, part in enumerate(pq.ParquetFile(path).iter_batches(1000)):
        if position in kept:
            simulation.observe(part, id=f"{path.name}#{start}")
        start += part.num_rows
    return start


@pytest.mark.parametrize("batch_rows", [700, 5000])
@pytest.mark.parametrize("kept", [[1], [2], [0, 2]])
@pytest.mark.parametrize("write", [write_uneven, lambda path: pq.write_table(rows(2500), path)])
def test_a_half_sent_file_of_0_2_0_is_finished_with_any_batch_rows(
    simulation, tmp_path, write, kept, batch_rows
):
    write(path := tmp_path / "a.parquet")
    total = half_sent(simulation, path, kept)
    assert simulation.ingest(path, batch_rows=batch_rows) == simulation.ingest(path, batch_rows=90)
    assert counted(simulation) == total


def test_two_clients_that_finish_a_file_in_two_ways_count_no_row_twice(simulation, tmp_path):
    write_uneven(path := tmp_path / "a.parquet")
    total = half_sent(simulation, path, [0])
    late = jobs(simulation, [InputFile.of(path)], 700)
    simulation.ingest(path, batch_rows=1000)
    for job in late:
        with contextlib.suppress(stratus.ConflictError):
            job()
    assert counted(simulation) == total


def test_a_file_that_0_2_0_sent_in_two_ways_gets_no_more_rows(simulation, tmp_path):
    pq.write_table(table := rows(1000), path := tmp_path / "a.parquet")
    for first, count in (0, 400), (300, 300):
        simulation.observe(table.slice(first, count), id=f"a.parquet#{first}")
    with pytest.raises(stratus.ConflictError, match="in two ways"):
        simulation.ingest(path, batch_rows=400)
    assert counted(simulation) == 700


@pytest.mark.parametrize("order", [(5000, 400), (400, 5000), (400, 300)])
def test_a_file_is_divided_as_it_was_the_first_time(simulation, tmp_path, order):
    pq.write_table(rows(1000), tmp_path / "a.parquet")
    first, second = (simulation.ingest(tmp_path, batch_rows=batch_rows) for batch_rows in order)
    assert first == second
    assert counted(simulation) == 1000


def test_a_file_that_has_grown_or_changed_is_a_conflict(simulation, tmp_path):
    pq.write_table(rows(300), tmp_path / "a.parquet")
    simulation.ingest(tmp_path, batch_rows=400)
    for table in rows(900), rows(300, t=1):
        pq.write_table(table, tmp_path / "a.parquet")
        for answers in {}, {tmp_path / "a.parquet": "same"}:
            with pytest.raises(stratus.ConflictError, match=r"a\.parquet"):
                simulation.ingest(tmp_path, batch_rows=500, if_equal=answers)
    assert counted(simulation) == 300


def test_a_writers_hidden_draft_is_left_out(simulation, tmp_path):
    for file in "a.parquet", ".b.parquet":
        pq.write_table(rows(10), tmp_path / file)
    assert [ack.id for ack in simulation.ingest(tmp_path)] == ["a.parquet"]


def test_a_generator_may_reuse_its_table_and_its_memory(simulation):
    def hourly():
        table = {name: np.ones(100_000, "f4") for name in "zyxt"}
        for hour in range(12):
            table["t"][:] = hour
            yield f"hour-{hour}", table

    assert simulation.ingest(hourly()) == simulation.ingest(hourly(), threads=1)


def test_a_batch_stays_the_same_if_its_file_changes(tmp_path):
    pq.write_table(rows(10), path := tmp_path / "a.parquet")
    content, body = path.read_bytes(), batches.encode(path, list("zyxt"), stratus.Grid(SHAPE))
    with path.open("r+b") as file:
        file.write(bytes(len(content)))
    assert b"".join(body) == content


def test_files_that_the_simulation_has_are_not_uploaded_again(simulation, tmp_path, monkeypatch):
    for file, count in ("a.parquet", 10), ("b.parquet", 1000):
        pq.write_table(rows(count), tmp_path / file)
    acks, methods, send = simulation.ingest(tmp_path, batch_rows=400), set(), Attempt.send

    def record(self, method, path, *arguments, **options):
        methods.update([method] if "/batches/" in path else [])
        return send(self, method, path, *arguments, **options)

    monkeypatch.setattr(Attempt, "send", record)
    assert simulation.ingest(tmp_path, batch_rows=400) == acks
    assert not methods


def test_a_bad_file_is_named_and_does_not_stop_later_cycles(cluster, name, tmp_path):
    (tmp_path / "job.py").write_text(f"import sys; sys.path += {sys.path!r}\n{JOB}")
    (drop := tmp_path / "drop").mkdir()

    def cycle(file, t):
        pq.write_table(rows(10, t), drop / file)
        words = ["run", tmp_path / "job.py", drop, "--name", name, "--cluster", cluster.dir]
        done = subprocess.run([sys.executable, "-m", "stratus", *words], capture_output=True)
        return done.returncode, b"bad.parquet" in done.stderr, cluster.open(name).committed

    assert cycle("a.parquet", 0) == (0, False, 1)
    assert cycle("bad.parquet", np.nan) == (1, True, 1)
    assert cycle("c.parquet", 1) == (1, True, 2)


def test_every_node_finds_a_batch_as_soon_as_it_is_acknowledged(cluster, simulation):
    clients = [stratus.connect(node.url, cluster.token, discover=False) for node in cluster.nodes]
    finders = [client.open(simulation.name)._sender() for client in clients]
    for number, finder in enumerate(finders * 5):
        ack = simulation.observe(rows(1), id=f"{number}")
        assert finder.find(ack.id).ack == ack


@pytest.mark.parametrize(
    "notes",
    [
        lambda n: [[n], [1, 2]],
        lambda n: xr.DataArray([n, 2], attrs={"valid_range": "none"}),
        lambda n: xr.DataArray([n, 2], attrs={"valid_max": 0}),
        lambda n: xr.DataArray([n, 2], attrs={"valid_range": [1]}),
    ],
)
def test_a_column_that_the_model_does_not_name_need_not_be_decodable(cluster, name, notes):
    simulation = cluster.simulation(name, nudging(), {"t": 0}, shape=(2, 2, 2))
    row = {key: [1.0, 1.0] for key in ("z", "y", "x", *nudging().observation)}
    sequences = [simulation.observe(row | {"notes": notes(n)}).sequence for n in (3, 4, 3)]
    assert sequences == [0, 1, 2]


@pytest.mark.parametrize(
    "headers",
    [
        {},
        {"User-Agent": "stratus-python"},
        {"User-Agent": "proxy", "Accept-Encoding": "gzip", "Content-Type": "text/plain"},
    ],
)
def test_an_old_client_adds_no_batch_whatever_a_proxy_makes_of_it(cluster, simulation, headers):
    body = batches.encode(rows(3), list("zyxt"), simulation.grid)
    headers = headers | {"Authorization": f"Bearer {cluster.token}"}
    for id in "0123456789abcdef" * 2, "a.parquet#0":
        path = f"{simulation._path}/batches/{segment(id)}"
        attempt = Attempt(cluster._transport.pool, cluster.nodes[-1].url)
        answer = attempt.send("POST", path, headers, body, reuse=False)
        assert (answer.status, "upgrade" in answer.complaint["message"].lower()) == (426, True)
    assert counted(simulation) == 0


def test_a_stored_empty_batch_with_its_name_does_not_stop_a_half_sent_file(simulation, tmp_path):
    pq.write_table(table := rows(1000), path := tmp_path / "a.parquet")
    simulation.observe(table.slice(400, 300), id="a.parquet#400")
    simulation.observe(table.slice(0, 0), id="a.parquet")
    assert simulation.ingest(path, batch_rows=250) == simulation.ingest(path)
    assert counted(simulation) == 1000


def test_a_file_whose_bad_rows_were_dropped_is_divided_as_it_was(simulation, tmp_path):
    t = np.where(np.arange(1000) % 10, 1, np.nan)
    pq.write_table(rows(1000).set_column(3, "t", pa.array(t)), path := tmp_path / "a.parquet")
    acks = simulation.ingest(path, batch_rows=400, invalid="drop")
    assert [ack.rows for ack in acks] == [360, 360, 180]
    for batch_rows in 360, 400, 5000:
        assert simulation.ingest(path, batch_rows=batch_rows, invalid="drop") == acks
    assert counted(simulation) == 900


def test_a_booking_is_part_of_a_files_identity(simulation, tmp_path):
    pq.write_table(rows(1000), path := tmp_path / "a.parquet")
    acks = simulation.ingest(path, batch_rows=400, at=5, lifetime=2)
    assert [(ack.first_iteration, ack.lifetime) for ack in acks] == [(5, 2)] * 3
    assert simulation.ingest(path, at=5, lifetime=2) == acks
    with pytest.raises(stratus.ConflictError):
        simulation.ingest(path, at=6, lifetime=2)


def test_a_proxy_that_drops_the_agent_does_not_make_this_client_old(
    simulation, tmp_path, monkeypatch
):
    monkeypatch.delitem(VERSION_HEADERS, "User-Agent")
    pq.write_table(rows(1000), tmp_path / "a.parquet")
    simulation.ingest(tmp_path, batch_rows=400)
    assert counted(simulation) == 1000


def test_another_file_of_the_same_name_fills_no_gap(simulation, tmp_path):
    simulation.observe(rows(1000).slice(400, 400), id="a.parquet#400")
    pq.write_table(rows(1000, t=1), path := tmp_path / "a.parquet")
    with pytest.raises(stratus.ConflictError, match="other values"):
        simulation.ingest(path)
    assert counted(simulation) == 400
    pq.write_table(rows(1000), path)
    simulation.ingest(path)
    assert counted(simulation) == 1000


def before_first_call(monkeypatch, owner, method, action):
    """Runs `action` once, just before the present client calls a method of a class."""
    original, pending = getattr(owner, method), [action]

    def overtaken(*arguments):
        while pending:
            pending.pop()()
        return original(*arguments)

    monkeypatch.setattr(owner, method, overtaken)


def test_a_file_that_grows_after_it_was_divided_counts_no_row_twice(
    simulation, tmp_path, monkeypatch
):
    pq.write_table(rows(1000), path := tmp_path / "a.parquet")
    before_first_call(
        monkeypatch, Ingestion, "_jobs_of_file", lambda: pq.write_table(rows(2000), path)
    )
    with pytest.raises(stratus.InvalidError, match="changed while it was read"):
        simulation.ingest(path, batch_rows=400)
    simulation.ingest(path, batch_rows=400)
    assert counted(simulation) == 2000


def test_a_file_that_is_replaced_after_it_was_compared_fills_no_gap(
    simulation, tmp_path, monkeypatch
):
    simulation.observe(rows(1000).slice(400, 400), id="a.parquet#400")
    pq.write_table(rows(1000), path := tmp_path / "a.parquet")
    pq.write_table(rows(1000, t=1), other := tmp_path / "other")
    before_first_call(monkeypatch, Ingestion, "_jobs_of_file", lambda: other.replace(path))
    with pytest.raises((stratus.InvalidError, stratus.ConflictError)):
        simulation.ingest(path)
    assert counted(simulation) == 400


def test_a_file_that_is_written_over_while_it_is_sent_is_refused(simulation, tmp_path, monkeypatch):
    write = partial(pq.write_table, row_group_size=400, compression="none", use_dictionary=False)
    write(rows(2000), path := tmp_path / "a.parquet")
    os.utime(path, (0, 0))
    before_first_call(monkeypatch, Sender, "_upload", lambda: write(rows(2000, t=1), path))
    with pytest.raises(stratus.InvalidError, match="changed while it was read"):
        simulation.ingest(path, batch_rows=400, threads=1)
    write(rows(2000), path)
    simulation.ingest(path, batch_rows=400)
    assert counted(simulation) == 2000


def test_another_file_that_begins_alike_fills_no_gap(simulation, tmp_path):
    simulation.observe(rows(400), id="a.parquet")
    simulation.observe(rows(200, t=800), id="a.parquet#800")
    pq.write_table(pa.concat_tables([rows(400), rows(600)]), path := tmp_path / "a.parquet")
    with pytest.raises(stratus.ConflictError, match="other values"):
        simulation.ingest(path, threads=1)
    assert counted(simulation) == 600
    pq.write_table(rows(1000), path)
    simulation.ingest(path)
    assert counted(simulation) == 1000


def test_a_folder_with_a_parquet_files_name_is_not_passed_over(cluster, name, tmp_path):
    (tmp_path / "job.py").write_text(f"import sys; sys.path += {sys.path!r}\n{JOB}")
    (dataset := tmp_path / "drop" / "b.parquet").mkdir(parents=True)
    for path in dataset.parent / "a.parquet", dataset / "part-0.parquet":
        pq.write_table(rows(10), path)
    words = ["run", tmp_path / "job.py", dataset.parent, "--name", name, "--cluster", cluster.dir]
    done = subprocess.run([sys.executable, "-m", "stratus", *words], capture_output=True)
    assert done.returncode == 0, done.stderr
    rows_by_id = {ack.id: ack.rows for ack in cluster.open(name).batches()}
    assert rows_by_id == {"a.parquet": 10, "b.parquet/part-0.parquet": 10}


@pytest.mark.parametrize("is_old", [False, True])
def test_a_fork_without_a_files_name_does_not_keep_the_rest_of_it(simulation, tmp_path, is_old):
    pq.write_table(rows(1000), path := tmp_path / "a.parquet")
    if is_old:
        simulation.observe(rows(400), id="a.parquet#0")
    ids = [ack.id for ack in simulation.ingest(path, batch_rows=400)]

    def kept(name, without):
        name = f"{simulation.name}-{name}"
        return counted(simulation.fork(name, without=without, later_batches=True))

    with pytest.raises(stratus.InvalidError, match=r"a\.parquet#400"):
        kept("some", ["a.parquet"])
    assert [kept("none", ids), kept("rest", ["a.parquet#0"])] == [0, 600]


@pytest.mark.parametrize(
    "sizes",
    [
        {"gauge": 1, "gauge#1": 1, "gauge#2": 1},
        {"scan": 2, "scan#1": 2, "scan#2": 2},
        # 0.2.0 sent this file whole, and again in parts.
        {"a.parquet": 1000, "a.parquet#0": 600, "a.parquet#600": 400},
    ],
)
def test_a_fork_leaves_out_one_batch_whose_id_only_looks_like_a_files(simulation, sizes):
    first, *others = (simulation.observe(rows(n), id=id) for id, n in sizes.items())
    fork = simulation.fork(f"{simulation.name}-fork", without=first.id, later_batches=True)
    assert counted(fork) == sum(ack.rows for ack in others)


@pytest.fixture
def small_node(monkeypatch):
    """Batches of over 150 rows are refused, as they are beside a small node."""
    upload = Sender._upload

    def limited(self, batch):
        if batches.first_rows(batch.body, 151).num_rows > 150 and not self.find(batch.id):
            refusal = stratus.CapacityError("the batch is too large")
            refusal.code = "send_smaller"
            raise refusal
        return upload(self, batch)

    monkeypatch.setattr(batches, "rows_for_any_node", lambda _: 150)
    monkeypatch.setattr(Sender, "_upload", limited)
    return lambda: monkeypatch.setattr(Sender, "_upload", upload)


def send_parts(simulation, table, sizes):
    for start, count in sizes.items():
        id = f"a.parquet#{start}" if start else "a.parquet"
        simulation._sender().send(simulation._sender().prepare(table.slice(start, count), id))


def assert_each_row_once(simulation, total):
    spans = sorted((int(a.id.partition("#")[2] or 0), a.rows) for a in simulation.batches())
    assert [*itertools.accumulate((n for _, n in spans), initial=0)] == [*dict(spans), total]


@pytest.mark.parametrize("threads", [1, 8])
@pytest.mark.parametrize(
    "sent",
    [{0: 400}, {0: 400, 800: 400}, {0: 400, 400: 150, 700: 100}, {0: 400, 550: 150}, {0: 150}],
)
def test_a_half_sent_file_is_finished_in_smaller_batches(
    simulation, tmp_path, request, sent, threads
):
    pq.write_table(table := rows(1500), path := tmp_path / "a.parquet")
    send_parts(simulation, table, sent)
    leave = request.getfixturevalue("small_node")
    acks = simulation.ingest(path, batch_rows=400, threads=threads)
    leave()
    assert simulation.ingest(path) == acks
    assert_each_row_once(simulation, 1500)
    with pytest.raises(stratus.InvalidError) as refusal:
        simulation.fork(f"{simulation.name}-fork", without="a.parquet")
    assert all(repr(ack.id) in str(refusal.value) for ack in acks[1:])


@pytest.mark.parametrize("is_late_small", [False, True])
@pytest.mark.parametrize("overtaking", range(6))
def test_two_clients_that_send_a_span_whole_and_cut_count_no_row_twice(
    simulation, tmp_path, small_node, is_late_small, overtaking
):
    small_node()
    pq.write_table(table := rows(1200), path := tmp_path / "a.parquet")
    send_parts(simulation, table, {0: 400})
    late, early = (
        jobs(simulation, [InputFile.of(path)], 400, small)
        for small in (is_late_small, not is_late_small)
    )
    for job in [*early[:overtaking], *late, *early[overtaking:]]:
        with contextlib.suppress(stratus.ConflictError):
            job()
    simulation.ingest(path, batch_rows=400)
    assert_each_row_once(simulation, 1200)


def test_a_file_that_0_2_0_sent_whole_and_in_part_after_it_grew_gets_no_more_rows(
    simulation, tmp_path
):
    pq.write_table(table := rows(1000), path := tmp_path / "a.parquet")
    send_parts(simulation, table, {0: 300, 400: 400})
    with pytest.raises(stratus.ConflictError, match="in two ways"):
        simulation.ingest(path, batch_rows=400)
    assert counted(simulation) == 700
