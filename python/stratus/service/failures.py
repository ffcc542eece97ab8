"""Finds the batch that has made the model fail."""

import bisect
import contextlib
from typing import Any

from stratus import errors
from stratus.client.cluster import Cluster
from stratus.client.simulation import Simulation

#: It leaves room for the trial's ending, within the 128 bytes of a name.
MAX_STEM = 90


def culprit(cluster: Cluster, simulation: Simulation, failure: dict[str, Any]) -> str | None:
    """The id of a batch to set aside, or `None` if the iteration fails without any batch too.

    A failure in a trigger names its batch. Otherwise forks try the iteration with fewer batches.
    The culprit is then the first that cannot be added to those that were acknowledged before it.
    """
    failed = failure["iteration"]
    if simulation.wait(failed - 1) >= failed:
        return None
    if failure["batch"] is not None:
        return failure["batch"]
    lifetime = simulation.status()["model"]["lifetime"]
    acks = simulation.history(failed - 1).batches
    live = [ack.id for ack in acks if ack.first_iteration <= failed < ack.end(lifetime)]
    name = f"{simulation.name[:MAX_STEM]}:trial-{simulation.id}"

    def fails_with(count: int) -> bool:
        # A service that was killed may have left its trial.
        with contextlib.suppress(errors.NotFoundError):
            cluster.open(name).delete()
        trial = simulation.fork(name, failed - 1, without=live[count:], later_batches=True)
        try:
            trial.run(failed, progress=False)
        except errors.ModelError:
            return True
        finally:
            trial.delete()
        return False

    count = bisect.bisect_left(range(len(live)), True, key=fails_with)
    return live[count - 1] if count else None
