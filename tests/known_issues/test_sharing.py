"""Open bugs in what users leave to the forecast."""

import numpy as np

import stratus
from cluster.cases import nudging
from cluster.test_scripts_again import still
from cluster.voting import CASE
from known_issues.marks import defect, open_bug


@open_bug("other", "P61")
def test_a_users_metadata_leaves_room_for_the_forecasts_fork_after_a_small_node_has_joined():
    """After a small node has joined, a user's metadata can keep the forecast from forking."""
    with stratus.LocalCluster(3, threads=1, memory="1GiB") as cluster:
        forecast = cluster.simulation("forecast", nudging(), CASE.initial, priority=1)
        with stratus.connect(cluster.dir, cluster.create_token("ada")) as ada:
            for number in range(10):
                notes = {"history": "a" * 900_000}
                ada.simulation(
                    f"case-{number}", still({"t": "f8"}), {"t": np.zeros(8)}, attributes=notes
                )
        cluster.add_node(arguments=["--memory", "128MiB"])
        with defect(stratus.CapacityError):
            forecast.fork("next")
