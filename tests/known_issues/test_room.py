"""Open bugs of the room on the disks."""

import contextlib
import itertools

import stratus
from archive.forecast import rows
from cluster.test_fork_fields import model
from known_issues.marks import defect, open_bug
from stratus.service.dividing import CycleBooking

SHAPE = (1, 600, 600)


@open_bug("other", "P58")
def test_a_run_has_the_room_that_its_batches_asked_for():
    """With a retention that is no multiple of 50, `room_until` counts one anchor too few."""
    with stratus.LocalCluster(4, threads=1, disk="30MB", timeout_s=10) as cluster:
        sim = cluster.simulation("a", model({"t": "f8"}), {"t": 0}, shape=SHAPE, retention=30)
        sender = sim._sender(CycleBooking(room_until=60))
        with contextlib.suppress(stratus.CapacityError, stratus.UnavailableError):
            for number in itertools.count():
                sender.send(sender.prepare(rows(number, SHAPE, 20_000), f"scan-{number}"))
        with defect(stratus.Error, "disk"):
            sim.run(60, wait=False)
