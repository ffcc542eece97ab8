"""Whatever was reported as archived can be restored, after any operations on a faulty store.

Each step is followed by the restore of a copy of the store, without waiting for the archive. A seed
fixes the operations and the rate of faults, but not the order of the nodes' requests.
"""

import contextlib
import copy
import itertools
import os
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import pytest

import stratus
from archive.forecast import Forecast, rows
from archive.gateway import error
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.test_rescue import ask, rescue

SHAPE = (1, 2, 2)
#: How often each operation is drawn.
WEIGHTS = {"run": 6, "tag": 3, "untag": 1, "prune": 4, "create": 1, "delete": 2, "undelete": 3}
WEIGHTS |= {"restart": 1, "restore": 2, "go_back": 1}
#: Coincidences that chance alone seldom brings.
MISHAPS = {"recall_beside_a_refusal": 1, "restart_before_a_manifest": 1}
MISHAPS |= {"restore_after_trials": 1, "branch": 1, "rescue": 1}


@dataclass
class Expected:
    """What a simulation has told its clients."""

    name: str
    identity: str
    retention: int | None
    keep_every: int | None
    digests: list[str]
    tags: dict[str, int] = field(default_factory=dict)
    #: Earlier commits were beyond the retention at a pruning. Going back does not bring them back.
    pruned_before: int = 0

    def oldest(self, last):
        retained = 0 if self.retention is None else last - self.retention
        return min(max(retained, self.pruned_before), last)

    def note_pruning(self):
        self.pruned_before = self.oldest(len(self.digests) - 1)

    def go_back(self, last):
        del self.digests[last + 1 :]
        self.pruned_before = min(self.pruned_before, last)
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
    def __init__(self, seed, gateway, location, home):
        self.gateway, self.until_copied = gateway, contextlib.ExitStack()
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
        self.cluster = local_cluster(None if self.home.exists() else 2, dir=self.home)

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
        for it in self.living:
            it.note_pruning()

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
        if pruning:
            assert not pruning.exception()
            it.note_pruning()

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

    def rescue(self):
        """Two machines of three are lost, and the third lacks nothing."""
        if len((cluster := self.cluster).nodes) < 3:
            cluster.add_node()
        survivor, *lost = cluster.nodes
        eventually(lambda: [it["voter"] for it in cluster.status()["nodes"]].count(True) == 3)
        eventually(lambda: ask(cluster, survivor, "GET", "/v1/status")["lacking_copies"] == 0)
        for node in lost:
            node.signal(signal.SIGKILL)
        for node in lost:
            node.wipe()
        rescue(cluster)
        for node in lost:
            node.start()
        cluster.wait()

    @contextlib.contextmanager
    def _refusing(self, is_refused):
        refused, rule = [], self.gateway.rule
        self.gateway.rule = lambda it: (
            (refused.append(it) or error(403)) if is_refused(it) else rule(it)
        )
        yield refused
        self.gateway.rule = rule

    def recall_beside_a_refusal(self):
        self.run()
        self.cluster.archive.wait()
        it, sim = self._pick()
        oldest = sim.status()["oldest"]
        for number, commit in enumerate(range(max(oldest - 4, 0), oldest)):
            # A commit may have been pruned, but a refusal must not make it look so.
            digest = self._digest(sim, commit, number)
            assert digest == it.digests[commit] or digest is self._digest(sim, commit, None) is None

    def _digest(self, sim, commit, refused):
        numbers = itertools.count()
        refusing = self._refusing(
            lambda it: it.is_a("GET", "/history/") and next(numbers) == refused
        )
        with refusing, contextlib.suppress(stratus.ExpiredError):
            return persistently(sim.read, commit).stratus_digest
        return None

    def restart_before_a_manifest(self):
        """The restarted cluster can write only its first catalog."""
        self.cluster.archive.wait()
        it, sim = self._pick()
        with self._refusing(lambda it: it.is_a("PUT", "/history/")) as refused:
            it.digests.append(sim.run(len(it.digests)).stratus_digest)
            eventually(lambda: refused)
            old = self._newest_term()
            self._start_again()
            eventually(lambda: self._newest_term() > old)
        refusing = self._refusing(lambda it: it.is_a("PUT", "/catalogs/"))
        refused = self.until_copied.enter_context(refusing)
        eventually(lambda: refused or self.cluster.archive.status()["is_current"])

    def _newest_term(self):
        files = self.gateway.files(self.location)
        return max(it.partition("-")[0] for it in files if it.startswith("catalogs/"))

    def restore_after_trials(self):
        """Simulations that the new cluster had have the ids of the restored ones."""
        self.cluster.archive.wait()
        self._start_again(lambda: shutil.rmtree(self.home))
        trials = [Forecast(self.cluster, self._name("trial"), SHAPE).sim for _ in range(2)]
        for trial in trials:
            trial.delete()
        persistently(self.cluster.archive.restore, self.location)
        for trial in trials:
            with pytest.raises((stratus.NotFoundError, stratus.ExpiredError)):
                trial.status()

    def branch(self):
        """Goes back to a backup, and undeletes the later history of the simulation that had run."""
        later = self.living
        self.go_back()
        for it, kept in zip(later, list(self.living), strict=True):
            if it.digests != kept.digests:
                it.name = self._name("branch")
                last = persistently(self.cluster.archive.undelete, kept.name, name=it.name)
                assert last == len(it.digests) - 1
                it.identity = self.cluster.open(it.name).identity
                self.living.append(it)

    def moment(self):
        """What has been reported as archived, the store's files just after, and what they hold."""
        with self.until_copied:
            reported = {it["name"]: it["archived"] for it in self.cluster.simulations()}
            return reported, self.gateway.files(self.location), copy.deepcopy(self.living)


def check(checker, folder, reported, files, living):
    """Restores a copy of the store, and reads the commits most at risk."""
    for name, contents in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(contents)
    restored = checker.archive.restore(folder, read_only=True)
    for it in (it for it in living if reported[it.name] is not None):
        last, sim = restored[it.name], checker.open(it.name)
        assert (last >= reported[it.name], sim.identity) == (True, it.identity)
        multiples = range(0, last, it.keep_every) if it.keep_every else []
        for k in {last, it.oldest(last), *multiples[-2:], *sim.status()["tags"].values()}:
            assert sim.read(k).stratus_digest == it.digests[k]
    # The copy may have been made in the middle of a manifest.
    assert not [it for it in checker.archive.verify().problems if "/history/" not in it]
    for name in (name for name, last in restored.items() if last is not None):
        checker.open(name).delete()
    checker.archive.unset()
    shutil.rmtree(folder)


def play(seed, steps, weights, bucket, gateway, folder):
    history, checks = History(seed, gateway, bucket, folder / "cluster"), []
    try:
        history.cluster.archive.wait()
        gateway.rule = faults = Faults(gateway, seed)
        with local_cluster(2) as checker, ThreadPoolExecutor(1) as pool:
            for step in history.random.choices(list(weights), weights.values(), k=steps):
                print(number := len(checks), step)
                getattr(history, step)()
                faults.deliver_one_late_write()
                checks.append(pool.submit(check, checker, folder / str(number), *history.moment()))
            for it in checks:
                it.result()
        gateway.rule = None
        history.cluster.archive.wait()
        assert not history.cluster.archive.verify().problems
    finally:
        history.cluster.close()


def test_a_short_history(bucket, gateway, tmp_path):
    play(0, 8, WEIGHTS, bucket, gateway, tmp_path)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("ARCHIVE_SEEDS", "1 5").split())))
def test_a_long_history(seed, bucket, gateway, tmp_path):
    play(seed, 20, WEIGHTS | MISHAPS, bucket, gateway, tmp_path)
