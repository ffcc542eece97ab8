"""The service goes on through kills, bad files and the loss of every disk."""

import contextlib
import random
import shutil
import time

import numpy as np
import pytest

import stratus
from cluster.cases import eventually
from service.running import CASE, ITERATIONS, Service, bad_file, check


class Feed:
    """Delivers good, late, repeated, bad and poisonous files, and kills the service and nodes."""

    def __init__(self, service, seed):
        self.service, self.rng = service, random.Random(seed)
        self.good, self.poisonous, self.bad = {}, {}, set()

    def deliver(self):
        number, chance = len(self.good) + len(self.poisonous) + len(self.bad), self.rng.random()
        age_s = self.rng.choice([0, 0, 0, 5, 3600])
        name = time.strftime(f"%Y%m%d_%H%M%S-{number}.parquet", time.gmtime(time.time() - age_s))
        if chance < 0.1 and self.good:
            name, contents = self.rng.choice(list(self.good.items()))
        elif chance < 0.25:
            self.bad.add(name)
            contents = bad_file(number)
        elif chance < 0.27:
            contents = self.poisonous[name] = CASE.batch(number, 20) | {"t": np.full(20, 1e30)}
        else:
            contents = self.good[name] = CASE.batch(number, 20)
        self.service.deliver(name, contents)

    def run(self, cluster, cycles):
        """Goes on until this many analyses have been published. The service is left running."""
        service = self.service
        while not (service.exports / f"forecast-{cycles * ITERATIONS:09d}.zarr").exists():
            self.deliver()
            if (chance := self.rng.random()) < 0.03:
                (node := self.rng.choice(cluster.nodes)).kill()
                node.start()
            elif chance < 0.05:
                service.__exit__()
                service.__enter__()
            time.sleep(0.3)
            assert service.process.poll() is None, service.log.read_text()


@pytest.mark.parametrize(
    ("kind", "cycles"),
    [
        ("folder", 10),
        *(
            pytest.param(it, 200, marks=[pytest.mark.soak, pytest.mark.timeout(3600)])
            for it in ("folder", "minio")
        ),
    ],
)
def test_every_analysis_is_right_and_every_good_file_counts_once(tmp_path, request, kind, cycles):
    print("seed", seed := random.randrange(10**6))
    location = request.getfixturevalue(kind)
    with contextlib.ExitStack() as stack:
        old = stack.enter_context(stratus.LocalCluster(4, tmp_path / "old", threads=1))
        old.archive.set(location)
        (tmp_path / "token").write_text(old.create_token("lab"))
        (current := tmp_path / "cluster").symlink_to(old.dir)
        options = "--cluster", current, "--token-file", tmp_path / "token", "--every", "1s"
        dating = "--name-time", "%Y%m%d_%H%M%S", "--max-age", "1d"
        service = Service(old, tmp_path, "forecast", *options, *dating)
        feed = Feed(stack.enter_context(service), seed)
        feed.run(old, cycles // 2)

        for node in old.nodes:
            node.kill()
        old.close()
        # Nothing of these disks is within the new cluster's reach.
        old.dir.rename(tmp_path / "away")
        published = [it.stratus_digest for it in service.analyses()]
        new = stack.enter_context(stratus.LocalCluster(3, tmp_path / "new", threads=1))
        print("restored", new.archive.restore(location), "of", len(published) * ITERATIONS)
        current.unlink()
        current.symlink_to(new.dir)
        shutil.move(tmp_path / "away", old.dir)
        feed.run(new, cycles * 6 // 10 + 1)
        with stratus.LocalCluster(4, old.dir, threads=1) as rebooted:
            eventually(lambda: rebooted.archive.status()["mode"] == "replaced")
            feed.run(new, cycles * 8 // 10)
        feed.run(new, cycles)

        eventually(lambda: not service.names("."))
        sim = new.open("forecast")
        until = sim.status()["until"] + 2 * ITERATIONS
        service.__exit__()
        service.run("--until", until)
        acks, analyses = list(sim.batches()), service.analyses()
        new.archive.wait()
        assert not new.archive.verify().problems
        with stratus.LocalCluster(2, threads=1) as third:
            assert third.archive.restore(location, read_only=True) == {"forecast": until}
            assert list(third.open("forecast").batches()) == acks

    assert [it.stratus_iteration for it in analyses] == [*range(ITERATIONS, until + 1, ITERATIONS)]
    assert [it.stratus_digest for it in analyses[: len(published)]] == published
    assert not (service.exports / "superseded").exists()
    assert check(analyses, feed.good | feed.poisonous) == {ack.id: ack for ack in acks}
    assert sorted(ack.id for ack in acks if not ack.is_set_aside) == sorted(feed.good)
    assert {ack.id for ack in acks if ack.is_set_aside} == feed.poisonous.keys()
    assert service.names("rejected") == feed.bad


@pytest.mark.parametrize("is_taken_back", [False, True])
def test_a_service_that_waits_through_a_restore_repeats_the_lost_cycles(
    tmp_path, folder, is_taken_back
):
    """A file that is gone from taken/ comes back, unless the restore is to a chosen commit."""
    files = {f"{number}.parquet": CASE.batch(number) for number in range(3)}

    def deliver(name):
        service.deliver(name, files[name])
        eventually(lambda: any(name in it.stratus_inputs for it in service.analyses()))

    def same_address(node):
        node.http_port = old.nodes[node.index].http_port

    with contextlib.ExitStack() as stack:
        old = stack.enter_context(stratus.LocalCluster(2, tmp_path / "old", threads=1))
        old.archive.set(folder)
        service = stack.enter_context(Service(old, tmp_path, "forecast", "--every", "1s"))
        deliver("0.parquet")
        sim = old.open("forecast")
        eventually(lambda: sim.status()["archived"])
        away = folder if is_taken_back else folder.rename(tmp_path / "away")
        deliver("1.parquet")
        deliver("2.parquet")
        lost = sim.batch("2.parquet").first_iteration
        eventually(lambda: not is_taken_back or sim.status()["archived"] >= lost)
        at = {"forecast": sim.batch("1.parquet").first_iteration - 1} if is_taken_back else {}
        for node in old.nodes:
            node.wipe()
        before = [it.load() for it in service.analyses()]
        (service.inbox / "taken/2.parquet").unlink()
        old.close()
        shutil.rmtree(old.dir / "nodes")
        (old.dir / "nodes.json").unlink()
        new = stack.enter_context(
            stratus.LocalCluster(2, old.dir, threads=1, configure=same_address)
        )
        assert new.archive.restore(away, at=at)["forecast"] < lost
        eventually(lambda: len(service.analyses()) > len(before) + 1)
    after = service.analyses()
    assert list(check(after, files)) == list(files)[: 3 - is_taken_back]
    changed = [a for a, b in zip(before, after, strict=False) if not a.identical(b)]
    assert "2.parquet" in changed[0].stratus_inputs if is_taken_back else not changed
    assert all(list(service.exports.glob(f"superseded/*{it.stratus_digest}*")) for it in changed)
