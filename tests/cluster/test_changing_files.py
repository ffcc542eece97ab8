"""Files are moved, copied, edited and saved anew. Each counts once, or the call is refused."""

import itertools
import random
import shutil
from collections import Counter
from dataclasses import dataclass, replace

import pandas as pd
import pytest

import stratus
from cluster.test_batch_ids import before_first_call
from cluster.test_table_files import refused
from cluster.test_whole_tables import summing, written
from stratus.client.sending import Sender

FOLDERS = [".", "in", "in/monday", "in/tuesday"]
NAMES = ["a.parquet", "b.parquet", "c.parquet"]
WAYS = ["stay", "move", "rename", "copy", "edit"]
#: The rows of each reading. The ingests divide them into two batches.
ROWS = 3


@pytest.fixture
def sim(cluster, name):
    return summing(cluster, name, lifetime=1)


@dataclass(frozen=True)
class Reading:
    """What a file truly is. A copy is the same reading, and another day's may have equal values."""

    number: int
    value: int
    #: Whether it has changed since the cluster saw it. With a second change it may look new.
    has_changed: bool = False


class Lab:
    """Changes files at random, and answers each refusal truthfully."""

    def __init__(self, root, seed):
        self.root, self.random = root, random.Random(seed)
        self.files, self.numbers, self.sent = {}, itertools.count(1), {}
        #: A path gets no values twice, since that would be a repeat by definition.
        self.used = set()

    def change(self):
        """Returns without a change if there is no file or no path for it."""
        way = self.random.choice(["add", "add", "equal", "move", "copy", "edit", "save", "remove"])
        free = [self.root / folder / name for folder in FOLDERS for name in NAMES]
        target = self.random.choice([it for it in free if it not in self.files] or [None])
        seen = [it for it, r in self.files.items() if r.number in self.sent and not r.has_changed]
        path = self.random.choice(seen or [None])
        if way == "add" and target:
            self.write(target, Reading(number := next(self.numbers), number))
        elif way == "edit" and path:
            self.write(path, Reading(number := next(self.numbers), number))
        elif way == "remove" and path:
            path.unlink()
            del self.files[path]
        elif way == "save" and path:
            pd.read_parquet(path).to_parquet(path, compression="gzip")
            self.files[path] = replace(self.files[path], has_changed=True)
        elif path and target and (target, (old := self.files[path]).value) not in self.used:
            if way == "equal":
                self.write(target, Reading(next(self.numbers), old.value))
            elif way in ("move", "copy"):
                self.place(path, target, is_copy=way == "copy")

    def place(self, path, target, *, is_copy):
        target.parent.mkdir(parents=True, exist_ok=True)
        (shutil.copy if is_copy else shutil.move)(path, target)
        reading = self.files[path] if is_copy else self.files.pop(path)
        self.files[target] = replace(reading, has_changed=True)
        self.used.add((target, reading.value))

    def write(self, path, reading):
        written(path, pd.DataFrame({"x": range(ROWS), "v": float(reading.value)}))
        self.files[path] = reading
        self.used.add((path, reading.value))

    def ingest(self, sim, folder):
        """Ingests a folder whole. A refusal must change nothing, and one answer must end it."""
        inside = {path: it for path, it in self.files.items() if path.is_relative_to(folder)}
        before = sim.status()["batch_count"]
        try:
            sim.ingest(folder, batch_rows=2)
        except stratus.ConflictError as refusal:
            assert sim.status()["batch_count"] == before
            words = {
                it: "same" if inside[it].number in self.sent else "new" for it in refusal.files
            }
            sim.ingest(folder, batch_rows=2, if_equal=words)
        for path, reading in inside.items():
            self.sent[reading.number] = reading.value
            self.files[path] = replace(reading, has_changed=False)

    def folder(self):
        folders = [self.root / it for it in FOLDERS]
        return self.random.choice([it for it in folders if any(it.rglob("*.parquet"))] or [None])


def assert_counted(sim, values):
    assert sum(ack.rows for ack in sim.batches()) == ROWS * len(values), "lost or counted twice"
    assert sim.run(1)["θ"].values[:ROWS].tolist() == [sum(values)] * ROWS


@pytest.mark.parametrize("seed", range(6))
def test_files_that_change_between_ingests_count_once(cluster, sim, tmp_path, seed):
    lab, clients = Lab(tmp_path, seed), [sim, cluster.open(sim.name)]
    for _ in range(10):
        for _ in range(3):
            lab.change()
        if folder := lab.folder():
            lab.ingest(lab.random.choice(clients), folder)
    assert len(lab.sent) > 2
    assert_counted(sim, [*lab.sent.values()])


RACES = {*itertools.product(["rows", "prepare", "_upload"], WAYS, ["in", "."])}
#: `known_issues/test_client.py` has this one.
OPEN_RACE = "_upload", "edit", "."


@pytest.mark.parametrize(("moment", "way", "other_folder"), sorted(RACES - {OPEN_RACE}))
def test_a_file_that_changes_during_two_clients_ingests_counts_once(
    cluster, sim, tmp_path, monkeypatch, moment, way, other_folder
):
    race(cluster, sim, tmp_path, monkeypatch, moment, way, other_folder)


def race(cluster, sim, tmp_path, monkeypatch, moment, way, other_folder):
    """Just before one client's `Sender` calls `moment`, the file changes and another ingests it."""
    lab, outcomes = Lab(tmp_path, 0), Counter()
    lab.write(path := tmp_path / "in/monday/a.parquet", Reading(1, 1))

    def attempt(client, folder):
        try:
            client.ingest(folder, batch_rows=2, threads=1)
            outcomes["taken"] += 1
        except (stratus.ConflictError, stratus.InvalidError):
            outcomes["refused"] += 1

    def overtake():
        if way == "edit":
            lab.write(path, Reading(1, 10))
        elif way != "stay":
            target = path.with_name("b.parquet") if way == "rename" else tmp_path / "in/a.parquet"
            lab.place(path, target, is_copy=way == "copy")
        given = target if way == "copy" else tmp_path / other_folder
        attempt(cluster.open(sim.name), given)

    before_first_call(monkeypatch, Sender, moment, overtake)
    attempt(sim, tmp_path / "in")
    assert outcomes == ({"taken": 2} if way == "stay" else {"taken": 1, "refused": 1}), outcomes
    assert_counted(sim, [10 if way == "edit" else 1])


def test_equal_files_that_get_one_id_from_two_clients_at_once_are_not_merged(
    cluster, sim, tmp_path, monkeypatch
):
    table = pd.DataFrame({"x": [0.0], "v": [1.0]})
    one, other = (written(tmp_path / it / "a.csv", table.assign(day=it)) for it in ("mon", "tue"))
    before_first_call(monkeypatch, Sender, "_upload", lambda: cluster.open(sim.name).ingest(other))
    with pytest.raises(stratus.ConflictError, match="if_equal"):
        sim.ingest(one)
    sim.ingest(one, if_equal="new")
    assert sim.run(1)["θ"][0] == 2


def test_equal_files_count_once_each_in_whatever_order_two_clients_reach_them(
    cluster, sim, tmp_path, monkeypatch
):
    *_, last = (written(tmp_path / f"in/day-{day}/rain.csv") for day in range(4))
    before_first_call(monkeypatch, Sender, "_upload", lambda: cluster.open(sim.name).ingest(last))
    assert {*sim.ingest(tmp_path, threads=1)} == {*sim.batches()}
    assert sim.run(1)["θ"][1] == 4 * 0.25


@pytest.mark.parametrize("is_dated", [False, True])
def test_the_next_days_file_is_not_dropped_for_the_last_days(sim, tmp_path, is_dated):
    for number, day in enumerate(["monday", "tuesday", "friday"]):
        table = pd.DataFrame({"x": [0.0], "v": [1.0], "day": day if is_dated else ""})
        path = written(tmp_path / day / "rain.csv", table)
        if number:
            refused(sim, path.parent)
        assert sim.ingest(path, if_equal="new") == sim.ingest(path.parent)
    assert sim.run(1)["θ"][0] == 3


def test_a_new_file_is_not_dropped_for_one_that_its_path_once_had(sim, tmp_path):
    path = tmp_path / "today.csv"
    for value in 1.0, 2.0:
        sim.ingest(written(path, pd.DataFrame({"x": [0], "v": [value]})), if_equal="new")
    written(path, pd.DataFrame({"x": [0], "v": [1.0]}))
    refused(sim, path, "another name", if_equal="new")
    sim.ingest(path.rename(tmp_path / "friday.csv"), if_equal="new")
    assert sim.run(1)["θ"][0] == 4


@pytest.mark.parametrize("answer", [None, "new"])
@pytest.mark.parametrize("days", [(1, 2, 1), (1, 2, 3, 2)])
def test_a_rewritten_path_loses_no_day_that_equals_an_earlier_one(sim, tmp_path, days, answer):
    path = tmp_path / "today.csv"
    for value in days[:-1]:
        sim.ingest(written(path, pd.DataFrame({"x": [0], "v": [value]})), if_equal="new")
    written(path, pd.DataFrame({"x": [0], "v": [days[-1]]}))
    refused(sim, path, "written again", if_equal=answer)
    sim.observe(path, id="friday")
    assert sim.run(1)["θ"][0] == sum(days)


@pytest.mark.parametrize("first_answer", [None, "new"])
def test_a_new_file_is_not_dropped_for_the_last_one_at_its_path(sim, tmp_path, first_answer):
    acks = sim.ingest(path := written(tmp_path / "today.csv"), if_equal=first_answer)
    assert sim.ingest(path, if_equal=first_answer) == acks
    shutil.copy2(path, tmp_path / "next").rename(path)
    refused(sim, path, "written again", if_equal="new")
    assert sim.ingest(path) == sim.ingest(path, if_equal="same") == acks


def test_an_answer_for_a_moved_file_drops_no_equal_one(sim, tmp_path):
    sim.ingest(written(tmp_path / "in/monday/rain.csv").parents[2])
    (tmp_path / "in").rename(tmp_path / "may")
    same = {tmp_path / "may/monday/rain.csv": "same"}
    sim.ingest(tmp_path, if_equal=same)
    new = written(tmp_path / "may/tuesday/rain.csv")
    for answers in None, "same", same:
        refused(sim, tmp_path, str(new), if_equal=answers)
    sim.ingest(tmp_path, if_equal={new: "new"})
    assert sim.run(1)["θ"][1] == 0.5


def test_a_file_that_is_moved_and_saved_anew_is_refused(sim, tmp_path):
    acks = sim.ingest(written(old := tmp_path / "in/a.parquet").parents[1])
    (new := tmp_path / "archive/a.parquet").parent.mkdir()
    pd.read_parquet(old).to_parquet(new, compression="zstd")
    old.unlink()
    refused(sim, tmp_path)
    assert sim.ingest(tmp_path, if_equal={new: "same"}) == acks == sim.ingest(new)


@pytest.mark.parametrize("given", [".", "in", "in/monday", "in/monday/a.csv"])
def test_a_mended_file_is_refused_however_it_is_given(sim, tmp_path, given):
    sim.ingest(written(path := tmp_path / "in/monday/a.csv").parents[1])
    written(path, pd.read_csv(path).assign(v=[0.25, 5.0]))
    refused(sim, tmp_path / given)
    refused(sim, tmp_path / given, "other values", if_equal={path: "same"})


def test_a_fork_without_a_moved_file_takes_it_once(sim, tmp_path):
    sim.ingest(old := written(tmp_path / "a.csv"))
    sim.ingest(new := old.rename(tmp_path / "b.csv"), if_equal="same")
    fork = sim.fork(f"{sim.name}-fork", without="a.csv", later_batches=True)
    assert fork.ingest(new) == fork.ingest(tmp_path)
    assert fork.run(1)["θ"][1] == 0.25


def test_a_fork_without_a_file_takes_all_its_copies_once(sim, tmp_path):
    sim.ingest(first := written(tmp_path / "a.csv"))
    for name in "b.csv", "c.csv":
        sim.ingest(shutil.copy(first, tmp_path / name), if_equal="same")
    fork = sim.fork(f"{sim.name}-fork", without="a.csv", later_batches=True)
    first.unlink()
    fork.ingest(tmp_path)
    assert fork.run(1)["θ"][1] == 0.25
