"""Whatever was reported as archived can be restored, after any operations on a faulty store.

Each step is followed by the restore of a copy of the store, without waiting for the archive. A seed
fixes the operations and the rate of faults, but not the order of the nodes' requests.
"""

import contextlib
import copy
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import pytest

import stratus
from archive.forecast import Forecast, rows
from archive.gateway import error
from archive.test_restore import local_cluster

SHAPE = (1, 2, 2)
#: How often each operation is drawn.
WEIGHTS = {"run": 6, "tag": 3, "untag": 1, "prune": 4, "create": 1, "delete": 2, "undelete": 3}
WEIGHTS |= {"restart": 1, "restore": 2, "go_back": 1}


@dataclass
class Expected:
    """What a simulation has told its clients."""

    name: str
    identity: str
    retention: int | None
    keep_every: int | None
    digests: list[str]
    tags: dict[str, int] = field(default_factory=dict)

    def go_back(self, last):
        del self.digests[last + 1 :]
        self.tags = {tag: k for tag, k in self.tags.items() if k <= last}


class Faults:
    """Refuses requests, loses them or their replies, and delivers some writes again later."""

    def __init__(self, gateway, seed):
        self._gateway, self._random, self._late = gateway, random.Random(seed), []

    def __call__(self, call):
        kinds = ["refused", "lost", "lost reply", "late", None]
        (kind,) = self._random.choices(kinds, [1, 4, 4, 8, 400])
        if kind == "late" and call.request.method == "PUT":
            self._late.append(call)
        if kind == "lost reply":
            self._gateway.deliver(call)
        return kind and error(403 if kind == "refused" else 503)

    def deliver_one_late_write(self):
        if self._late:
            self._gateway.deliver(self._late.pop(0))


def persistently(function, *arguments, **options):
    """Repeats a call while the store refuses it."""
    while True:
        try:
            return function(*arguments, **options)
        except stratus.InvalidError as refusal:
            if "refuses a request" not in str(refusal):
                raise


class History:
    def __init__(self, seed, location, home):
        self.random, self.location, self.home = random.Random(seed), location, home
        self.living, self.deleted, self.count = [], [], 0
        self.cluster = local_cluster(2, dir=home)
        self.cluster.archive.set(location)
        self.create()

    def _pick(self):
        it = self.random.choice(self.living)
        return it, self.cluster.open(it.name)

    def _name(self, kind):
        self.count += 1
        return f"{kind}-{self.count}"

    def _earlier_commit(self, it):
        return self.random.choice([None, len(it.digests) - 1, *it.tags.values()])

    def _start_again(self, change=lambda: None):
        for node in self.cluster.nodes:
            node.kill()
        self.cluster.close()
        change()
        self.cluster = local_cluster(2, dir=self.home)

    def create(self):
        options = {"retention": self.random.choice([0, 0, 120, None])}
        options["keep_every"] = self.random.choice([None, None, 170])
        sim = Forecast(self.cluster, self._name("sim"), SHAPE, **options).sim
        digests = [sim.status()["digest"]]
        self.living.append(Expected(sim.name, sim.identity, digests=digests, **options))

    def run(self):
        it, sim = self._pick()
        lifetime = self.random.choice([5, 70, 1000])
        sim.observe(rows(self.count, SHAPE, 2), id=self._name("scan"), lifetime=lifetime)
        sim.run(len(it.digests) + self.random.randrange(20, 160))
        it.digests += [commit.digest for commit in sim.history(len(it.digests)).commits]

    def tag(self):
        it, sim = self._pick()
        sim.tag(tag := self._name("tag"))
        it.tags[tag] = len(it.digests) - 1

    def untag(self):
        it, sim = self._pick()
        if it.tags:
            sim.untag(it.tags.popitem()[0])

    def prune(self):
        persistently(self.cluster.archive.prune, 0)
        self.deleted.clear()

    def delete(self):
        self.cluster.archive.wait()
        it, sim = self._pick()
        if len(self.living) == 1:
            self.create()
        sim.delete()
        self.living.remove(it)
        self.deleted.append(it)

    def undelete(self):
        if not self.deleted:
            self.delete()
        at = self._earlier_commit(it := self.deleted.pop())
        with ThreadPoolExecutor() as pool:
            pruning = pool.submit(self.prune) if self.random.random() < 0.25 else None
            with contextlib.suppress(
                *[stratus.InvalidError, stratus.NotFoundError] * bool(pruning)
            ):
                last = persistently(self.cluster.archive.undelete, it.name, at=at)
                assert last == (len(it.digests) - 1 if at is None else at)
                it.go_back(last)
                self.living.append(it)
        assert not pruning or not pruning.exception()

    def restart(self):
        self._start_again()

    def restore(self):
        self.cluster.archive.wait()
        self._start_again(lambda: shutil.rmtree(self.home))
        at = {it.name: k for it in self.living if (k := self._earlier_commit(it)) is not None}
        restored = persistently(self.cluster.archive.restore, self.location, at=at)
        assert restored == {it.name: len(it.digests) - 1 for it in self.living} | at
        for it in self.living:
            it.go_back(restored[it.name])

    def go_back(self):
        """Takes a backup, goes on, and returns to it. If refused, it restores the archive."""
        backup, then = self.home.with_name("backup"), copy.deepcopy(self.living)
        self._start_again(lambda: shutil.copytree(self.home, backup))
        self.run()
        self.random.choice([self.prune, self.tag])()
        self.cluster.archive.wait()
        self._start_again(lambda: (shutil.rmtree(self.home), backup.rename(self.home)))
        try:
            persistently(self.cluster.archive.set, self.location, take_over=True)
            self.living = then
        except stratus.ConflictError as refusal:
            if "has been pruned" not in str(refusal):
                raise
            self._start_again(lambda: shutil.rmtree(self.home))
            persistently(self.cluster.archive.restore, self.location)

    def check(self, checker, files, folder):
        """Restores the store's files as they are now, and reads the commits most at risk."""
        reported = {it["name"]: it["archived"] for it in self.cluster.simulations()}
        for name, contents in files().items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_bytes(contents)
        restored = checker.archive.restore(folder, read_only=True)
        for it in (it for it in self.living if reported[it.name] is not None):
            last, sim = restored[it.name], checker.open(it.name)
            assert (last >= reported[it.name], sim.identity) == (True, it.identity)
            oldest = 0 if it.retention is None else max(0, last - it.retention)
            multiples = range(0, last, it.keep_every) if it.keep_every else []
            for k in {last, oldest, *multiples[-2:], *sim.status()["tags"].values()}:
                assert sim.read(k).stratus_digest == it.digests[k]
        # The copy may have been made in the middle of a manifest.
        assert not [it for it in checker.archive.verify().problems if "/history/" not in it]
        for name in (name for name, last in restored.items() if last is not None):
            checker.open(name).delete()
        checker.archive.unset()
        shutil.rmtree(folder)


def play(seed, steps, bucket, gateway, folder, kind=History, weights=WEIGHTS):
    history = kind(seed, bucket, folder / "cluster")
    try:
        history.cluster.archive.wait()
        gateway.rule = faults = Faults(gateway, seed)
        with local_cluster(2) as checker:
            for step in history.random.choices(list(weights), weights.values(), k=steps):
                print(step)
                getattr(history, step)()
                faults.deliver_one_late_write()
                history.check(checker, lambda: gateway.files(bucket), folder / "copy")
        gateway.rule = None
        history.cluster.archive.wait()
        assert not history.cluster.archive.verify().problems
    finally:
        history.cluster.close()


def test_a_short_history(bucket, gateway, tmp_path):
    play(0, 8, bucket, gateway, tmp_path)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("ARCHIVE_SEEDS", "1 5").split())))
def test_a_long_history(seed, bucket, gateway, tmp_path):
    play(seed, 20, bucket, gateway, tmp_path)
