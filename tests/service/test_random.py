"""Seeded histories of arrivals, faults and losses. Each analysis is the sum of what it lists.

`STRATUS_SEEDS` and `STRATUS_FIRST_SEED` choose other seeds. A seed fixes the files and the faults,
but not the order in which the service's threads reach them.
"""

import os
import random
import re

import pytest

import stratus
from service.office import MAX_ROWS, PERSISTENCE, Fault, Office

FIRST_SEED = int(os.environ.get("STRATUS_FIRST_SEED", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("STRATUS_SEEDS", "8")))
HOURS = 4
POISON = 1e30


class History:
    def __init__(self, cluster, root, seed):
        self.rng, self.cluster, self.user = random.Random(seed), cluster, f"lab-{seed}"
        forecast = PERSISTENCE if self.rng.random() < 0.3 else None
        token = cluster.create_token(self.user)
        self.office = Office(cluster, f"random-{seed}", root, token=token, forecast=forecast)
        #: Each name's versions that may count. Files that must not count are `bad`.
        self.versions, self.bad, self.taken_back = {}, set(), set()
        self.published, self.has_lost = {}, False

    def deliver(self, hour):
        rng, office = self.rng, self.office
        name = f"{len(self.versions) + len(self.bad)}.parquet"
        values = [rng.randrange(1, 10**6) for _ in range(rng.choice([1, 3, 2 * MAX_ROWS + 1]))]
        again = sorted(self.versions.keys() - self.taken_back)
        match rng.choice(["plain"] * 4 + ["link", "alias", "again", "other", "invalid", "poison"]):
            case "invalid" | "poison" as kind:
                self.bad.add(name)
                return office.deliver(name, [*values, POISON if kind == "poison" else None], hour)
            case "again" | "other" as kind if again:
                name = rng.choice(again)
                values = self.versions[name][0] if kind == "again" else values
                office.deliver(name, values, hour)
            case "link":
                office.deliver(name, values, hour, office.root)
                (office.inbox / name).symlink_to(f"../../{name}")
            case kind:
                office.deliver(name, values, hour)
                if kind == "alias":
                    (office.inbox / f"newest-{name}").symlink_to(name)
        self.versions.setdefault(name, []).append(values)

    def run_with_a_fault(self, hour):
        office, fault = (
            self.office,
            Fault(self.rng.choice(["kill", "cut", "error"]), self.rng.randrange(160)),
        )
        waiting = {it: (it.read_bytes(), it.stat()) for it in self.waiting() if not it.is_symlink()}
        if self.rng.random() < 0.2:
            used = self.cluster.limits(self.user)["disk_bytes"]["used"]
            self.cluster.set_limits(self.user, disk_bytes=used + self.room_bytes())
        try:
            office.run(hour, fault)
        except stratus.Error as error:
            if fault.kind != "error" or not re.search("injected|not published", str(error)):
                raise
        self.cluster.set_limits(self.user, disk_bytes=None)
        for path, (contents, found) in waiting.items():
            # The sender delivers again what the cut has emptied while it was still the sender's.
            if path.exists() and not path.stat().st_size:
                path.write_bytes(contents)
                os.utime(path, (found.st_mtime,) * 2)

    def room_bytes(self):
        """Lost cycles wait until all their inputs fit, so they get room."""
        return 10**9 if self.has_lost else self.rng.randrange(10_000, 200_000)

    def lose(self):
        self.office.lose_all_cycles()
        self.has_lost = True
        taken = {it.name for it in self.office.inbox.glob("taken/[0-9]*")} & self.versions.keys()
        settled = taken - {it.name for it in self.office.inbox.glob(".stratus/copies/*/*")}
        if (
            names := sorted(settled - {it.name for it in self.waiting()})
        ) and self.rng.random() < 0.4:
            self.taken_back.add(name := self.rng.choice(names))
            (self.office.inbox / "taken" / name).unlink()
            self.published = None

    def waiting(self):
        return list(self.office.inbox.glob("[0-9]*"))

    def check_nothing_has_changed(self):
        if self.published is not None:
            now = {it["stratus_time"]: (total, it) for total, it in self.office.analyses()}
            assert {date: now.get(date) for date in self.published} == self.published
            self.published = now

    def check_sums(self):
        totals, counted = [0, *self.office.totals()], []
        assert len(totals) == HOURS + 2
        for number, ids in enumerate(self.office.inputs()):
            names = [it for it in ids if it.endswith(".parquet")]
            sums = {0}
            for name in names:
                sums = {total + sum(values) for total in sums for values in self.versions[name]}
            assert totals[number + 1] - totals[number] in sums
            counted += names
        assert sorted(counted) == sorted(self.versions.keys() - self.taken_back)
        assert all(map(self.office.reason, self.bad | self.taken_back))
        assert not self.waiting()


@pytest.mark.parametrize("seed", SEEDS)
def test_each_file_counts_whole_and_once_or_has_a_reason(cluster, tmp_path, seed):
    history = History(cluster, tmp_path, seed)
    for hour in range(1, HOURS + 1):
        for _ in range(history.rng.randrange(4)):
            history.deliver(hour)
        history.run_with_a_fault(hour)
        history.check_nothing_has_changed()
        if history.rng.random() < 0.2:
            history.lose()
    history.office.run(HOURS + 1)
    history.check_nothing_has_changed()
    history.check_sums()
    history.office.sim.delete()
