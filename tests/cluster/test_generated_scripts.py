"""Generated scripts are killed and run again, and give their first results or a harmless refusal.

A script is a list of calls. It runs once on a simulation of its own, which gives the results to
expect. On another it is then killed at random points, also inside a call, and started again.
"""

import contextlib
import os
import random
import threading
import time
from collections import Counter
from dataclasses import dataclass

import pytest

import stratus
from cluster.test_scripts_again import halving
from stratus.client.transport import Transport

RULES = [stratus.Below("miss", below) for below in (0.3, 0.01, -1)]
WEIGHTS = {
    "observe": 5, "book": 1, "assign": 1, "run": 3, "start": 1, "rule": 6,
    "tag": 1, "retag": 3, "read": 2, "temporary": 1, "retention": 1,
}  # fmt: skip
#: A refusal must name one of the edits that make a call explicit.
EDITS = "after=", "move=True", "id=", "leave out this call"


class Killed(BaseException):
    """Stands for the end of the script's process."""


@dataclass(frozen=True)
class Call:
    kind: str
    #: Chooses the call's arguments.
    number: int
    #: Whether the call says what it means, with an id, `after`, a commit or `move=True`.
    is_explicit: bool


def generated(dice):
    explicit = dice.choice([0, 0.5, 0.9, 1])
    kinds = dice.choices([*WEIGHTS], [*WEIGHTS.values()], k=dice.randint(3, 14))
    # Most scripts have ids, or few would get past their first batch.
    has_ids = dice.random() < 0.75
    return [
        Call(kind, dice.randrange(12), (has_ids and is_input) or dice.random() < explicit)
        for kind in kinds
        for is_input in [kind in ("observe", "book", "assign")]
    ]


class Script:
    """One run of a script. Its arguments come only from constants and from earlier results."""

    def __init__(self, cluster, name):
        self.sim = halving(cluster, name, retention=1000)
        self.commit, self.ack, self.tagged, self.bookings = 0, None, set(), 0

    def observe(self, index, number, is_explicit, at=None):
        # Only batches with ids may be equal.
        x = number % 3 + (0 if is_explicit else (index + 1) / 100)
        ack = self.sim.observe({"x": [x]}, str(index) if is_explicit else None, at=at)
        self.ack = self.ack if at else ack
        return ack.sequence, ack.first_iteration

    def book(self, index, number, is_explicit):
        return self.observe(index, number, is_explicit, at=self.commit + 1 + number)

    def assign(self, index, number, is_explicit):
        self.ack = self.sim.assign({"t": index / 16}, str(index) if is_explicit else None)
        return self.ack.sequence, self.ack.first_iteration

    def run(self, index, number, is_explicit):
        return self._note(self.sim.run(self.commit + number))

    def start(self, index, number, is_explicit):
        self.sim.run(until := self.commit + number, wait=False)
        self.sim.wait(until)
        return self._note(self.sim.read(until))

    def rule(self, index, number, is_explicit):
        after = (self.ack if number % 2 and self.ack else self.commit) if is_explicit else None
        return self._note(self.sim.run(self.commit + 9, stop=RULES[number % 3], after=after))

    def tag(self, index, number, is_explicit):
        return self.sim.tag(f"own-{index}", self.commit if is_explicit else None)

    def retag(self, index, number, is_explicit):
        self.tagged.add(name := f"moving-{number % 2}")
        if is_explicit:
            return self.sim.tag(name, self.commit, move=True)
        if number % 3:
            self.sim.untag(name)
        return self.sim.tag(name, self.commit if number % 3 == 1 else None, move=not number % 3)

    def read(self, index, number, is_explicit):
        return [self.sim.read(name).stratus_digest for name in sorted(self.tagged)]

    def temporary(self, index, number, is_explicit):
        if not is_explicit:
            self.sim.tag(f"temporary-{index}", self.commit)
            self.sim.untag(f"temporary-{index}")

    def retention(self, index, number, is_explicit):
        if not is_explicit:
            self.sim.set_retention(None if number % 4 == 0 else 994 + number)

    def _note(self, state):
        self.commit = max(self.commit, state.stratus_iteration)
        return state.stratus_iteration, state.stratus_digest


def standing(cluster, name):
    """All that a script can change, once the run that it last asked for has ended."""
    sim = cluster.open(name)
    while (status := sim.status())["status"] == "running":
        time.sleep(0.01)
    return {key: status[key] for key in ("committed", "digest", "batch_count", "tags", "retention")}


@contextlib.contextmanager
def killed_after(requests):
    """Ends the script once so many of its requests have been answered. Yields their count."""
    send, count, thread = Transport.send, Counter(), threading.current_thread()

    def counted(*arguments, **options):
        answer = send(*arguments, **options)
        # Other threads renew and release leases.
        if threading.current_thread() is thread:
            count["requests"] += 1
            if count["requests"] == requests:
                raise Killed
        return answer

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(Killed):
        patch.setattr(Transport, "send", counted)
        yield count


def play(cluster, name, calls, results, requests=None):
    """Adds each call's result to `results`. Returns any refusal, and the number of requests."""
    script = Script(cluster, name)
    with killed_after(requests) as count:
        for index, call in enumerate(calls):
            try:
                results.append(getattr(script, call.kind)(index, call.number, call.is_explicit))
            except stratus.ConflictError as refusal:
                return refusal, count["requests"]
    return None, count["requests"]


def half_changed(call, index):
    """The tags that a call leaves set or removed if it is killed between its two requests."""
    names = {"retag": f"moving-{call.number % 2}", "temporary": f"temporary-{index}"}
    return {names[call.kind]} if call.kind in names and not call.is_explicit else set()


def keeps_as_much(after, before, unfinished):
    """Whether a refused script's earlier calls have only grown the retention, or finished tags."""
    after, before = (
        it | {"tags": {name: at for name, at in it["tags"].items() if name not in unfinished}}
        for it in (after, before)
    )
    old, new = (
        float("inf") if it["retention"] is None else it["retention"] for it in (before, after)
    )
    return new >= old and after | {"retention": 0} == before | {"retention": 0}


def check(cluster, name, dice, outcomes):
    calls, expected = generated(dice), []
    refusal, requests = play(cluster, f"{name}-once", calls, expected)
    assert refusal is None, "a script was refused in its first run"
    whole = standing(cluster, f"{name}-once")
    kills = [dice.randint(1, requests + 1) for _ in range(dice.randint(0, 3))]
    halving(cluster, name, retention=1000)
    done, unfinished = 0, set()
    for requests in *kills, None, None:
        # A run that a killed script has asked for may be under way when it starts again.
        before, results = dice.random() < 0.7 and standing(cluster, name), []
        refusal, _ = play(cluster, name, calls, results, requests)
        assert results == expected[: len(results)]
        if refusal:
            assert not calls[len(results)].is_explicit
            assert any(edit in str(refusal) for edit in EDITS)
            if before and len(results) <= done:
                assert keeps_as_much(standing(cluster, name), before, unfinished)
        elif requests is None:
            assert standing(cluster, name) == whole
        elif len(results) < len(calls):
            unfinished |= half_changed(calls[len(results)], len(results))
        outcomes["refused" if refusal else "killed" if len(results) < len(calls) else "same"] += 1
        done = max(done, len(results))
    for it in name, f"{name}-once":
        cluster.open(it).delete()


def check_seeds(cluster, name, seeds):
    outcomes = Counter()
    for seed in seeds:
        try:
            check(cluster, f"{name}-{seed}", random.Random(seed), outcomes)
        except BaseException as error:
            error.add_note(f"STRATUS_SEED={seed}: {generated(random.Random(seed))}")
            raise
    return outcomes


def test_a_script_gives_its_first_results_or_is_refused(cluster, name):
    outcomes = check_seeds(cluster, name, range(20))
    assert min(outcomes[it] for it in ("same", "killed", "refused")) >= 8, outcomes


@pytest.mark.soak
@pytest.mark.timeout(3600)
def test_new_scripts_give_their_first_results_or_are_refused(cluster, name):
    """`STRATUS_SEED` gives the first seed, and `STRATUS_SEEDS` their number."""
    first = int(os.environ.get("STRATUS_SEED", time.time_ns() // 1000))
    seeds = range(first, first + int(os.environ.get("STRATUS_SEEDS", 1000)))
    print(check_seeds(cluster, name, seeds))
