"""Small models and data, and the checks that end-to-end tests share."""

import time
from dataclasses import dataclass
from functools import cache

import numpy as np

import stratus
from stratus import Sum, nearby
from stratus.status import has_its_voters

AXES = ("z", "y", "x")
#: Commits expire an anchor at a time, and anchors are at most this many iterations apart.
ANCHOR_INTERVAL = 50


@cache
def nudging(reach=2, lifetime=5):
    """A model in which each iteration depends on the last, so any wrong bit reaches the end."""
    model = stratus.Model(
        state={"t": "f4"},
        observation={"t": "f4"},
        transition={"pull": Sum(2**-24), "weight": Sum(2**-24)},
        reach=reach,
        lifetime=lifetime,
    )

    @model.trigger
    def trigger(obs, state, emit):
        miss = obs.t - state.interpolate(obs).t
        for k, j, i in nearby(obs):
            w = 1 / (1 + (k - obs.z) ** 2 + (j - obs.y) ** 2 + (i - obs.x) ** 2)
            emit(k, j, i, pull=w * miss, weight=w)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.pull / (total.weight + 32)

    return model


@cache
def counting(reach=1, lifetime=4):
    """A model in which each cell counts all the transitions that it has received."""
    model = stratus.Model(
        state={"count": "f8"},
        observation={"t": "f4"},
        transition={"one": Sum(2**-24)},
        reach=reach,
        lifetime=lifetime,
    )

    @model.trigger
    def trigger(obs, state, emit):
        for k, j, i in nearby(obs):
            emit(k, j, i, one=1.0)

    @model.aggregate
    def aggregate(cell, total):
        cell.count += total.one

    return model


@dataclass
class Case:
    """A random background, and random batches that crowd into one corner."""

    shape: tuple[int, ...] = (6, 30, 41)
    seed: int = 0

    @property
    def initial(self):
        return {"t": np.random.default_rng(self.seed).normal(280, 5, self.shape).astype("f4")}

    def batch(self, number, rows=400):
        random = np.random.default_rng([self.seed, number])
        axes = zip(AXES[-len(self.shape) :], self.shape, strict=True)
        # Clipping puts some exactly on the grid's faces.
        columns = {a: (random.random(rows) ** 2 * 1.1 - 0.02).clip(0, 1) * (n - 1) for a, n in axes}
        columns["t"] = random.normal(285, 5, rows)
        return {column: values.astype("f4") for column, values in columns.items()}

    def expected(self, model, sent, until, **options):
        """The reference's state, for `sent`: pairs of an acknowledgment and its batch."""
        ordered = sorted(sent, key=lambda pair: pair[0].sequence)
        batches = [(ack.first_iteration, batch) for ack, batch in ordered]
        return stratus.reference(model, self.initial, batches, until=until, **options)


def observe(simulation, batch, id):
    return simulation.observe(batch, id=id), batch


def assert_same_bits(state, expected):
    for field in state.data_vars:
        got, wanted = np.asarray(state[field]), np.asarray(expected[field])
        assert got.dtype == wanted.dtype
        bits = f"u{got.dtype.itemsize}"
        np.testing.assert_array_equal(got.view(bits), wanted.view(bits), err_msg=field)


def eventually(condition, timeout_s=300, period_s=0.05, explain=lambda: ""):
    """Waits for `condition` to give something true, and returns that. `explain` tells why not."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition never came true. {explain()}"
        time.sleep(period_s)
    return result


def pending_work(cluster):
    """What the cluster has yet to do in the background."""
    status, archive = cluster.status(), cluster.archive.status()
    if status["leader"] is None:
        return ["an election"]
    work = {
        "copies": status["lacking_copies"],
        "votes": not has_its_voters(status),
        "the archive": archive["mode"] == "writing" and not archive["is_current"],
    }
    for sim in status["simulations"]:
        if sim["committed"] is not None and sim["retention"] is not None:
            past_retention = sim["committed"] - sim["retention"] - sim["oldest"]
            work[f"the expiry of {sim['name']}"] = past_retention >= ANCHOR_INTERVAL
    return [name for name, is_pending in work.items() if is_pending]


def settle(cluster):
    """Waits until no copy, vote, expiry or archive work is pending, before a test looks at it."""
    try:
        eventually(lambda: not pending_work(cluster))
    except AssertionError:
        raise AssertionError(f"still pending: {pending_work(cluster)}") from None
