"""Open bugs of memory and disk: limits that are passed, and waits for room that cannot come."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import stratus
from cluster.test_memory import batch, noise, turbulent, zeros
from known_issues.marks import defect, open_bug

#: An idle cluster answers these requests in well under a second, or never.
PATIENCE_S = 15

adding = stratus.Model(
    {"t": "f4"}, {"t": "f4"}, {"t": stratus.Sum(2**-20)}, diagnostics={"t": "f4"}, cross_check=False
)


@adding.trigger
def _(obs, state, emit):
    emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)
    emit.diagnostics(t=state.interpolate(obs).t)


@adding.aggregate
def _(cell, total):
    cell.t += total.t


def require_batch_of_forecast(cluster, rows):
    forecast = stratus.connect(cluster.dir, timeout_s=PATIENCE_S).open("forecast")
    with defect(stratus.Error, "disk"):
        forecast.observe(batch(rows, 100))


@open_bug("other", "P58, P62")
def test_a_run_whose_anchor_cannot_fit_leaves_room_for_the_forecast():
    """An administrator's run that cannot fit on the disks keeps the forecast's batches out."""
    with stratus.LocalCluster(3, threads=1, memory="1GiB", disk="250MB") as cluster:
        cluster.simulation("forecast", adding, zeros(100), priority=1)
        with contextlib.suppress(stratus.CapacityError):
            cluster.simulation("large", turbulent, zeros(3600)).run(60, wait=False)
        require_batch_of_forecast(cluster, 10)


@open_bug("other", "P26, P58", by_timing=True)
def test_an_assignment_that_cannot_fit_leaves_room_for_the_forecast():
    """An assignment that cannot fit on the disks stands still, and its shares keep batches out."""
    with stratus.LocalCluster(3, threads=1, memory="1GiB", disk="325MB") as cluster:
        cluster.simulation("forecast", adding, zeros(100), priority=1)
        cluster.simulation("large", turbulent, state := noise(4900, 4900), retention=0)
        sim = stratus.connect(cluster.dir).open("large")
        sim._transport.timeout_s = 2

        def share(index):
            with contextlib.suppress(stratus.CapacityError, stratus.UnavailableError):
                sim.assign(state, id="guess", part=(index, 2))

        with ThreadPoolExecutor() as clients:
            list(clients.map(share, range(2)))
        require_batch_of_forecast(cluster, 200_000)
