"""Open bugs in what users leave to the forecast."""

from collections.abc import Callable

import numpy as np

import stratus
from cluster.cases import eventually
from cluster.test_tight_disks import as_reader, create, with_room_for
from http_api.client import Client
from known_issues.marks import defect, open_bug


def require_no_wait(cluster: stratus.LocalCluster, until: int, read: Callable[[], object]) -> None:
    """The forecast must reach `until`, although a user goes on calling `read`."""
    forecast = cluster.open("forecast")
    forecast.run(until, wait=False)

    def has_ended_or_waits() -> bool:
        read()
        return forecast.committed == until or "readers of expired" in str(cluster.status())

    eventually(has_ended_or_waits)
    with defect():
        assert forecast.committed == until


def pin_before_the_anchor(cluster: stratus.LocalCluster) -> Callable[[], object]:
    """A user pins commit 49 of a new forecast. Returns the call that renews the pin."""
    create(cluster, "forecast", priority=1, readers="*", retention=0).run(49)
    sim = as_reader(cluster, "ada")
    sim.url(49)
    return lambda: sim.url(49)


@open_bug("crash or hang", "P61")
def test_a_reader_does_not_hold_up_a_forecast_whose_disks_have_room_for_no_pin():
    """On disks with no room for one more cycle, a reader of an old commit holds up the forecast."""
    with with_room_for(9) as cluster:
        require_no_wait(cluster, 51, pin_before_the_anchor(cluster))


@open_bug("crash or hang", "P61")
def test_a_reader_does_not_hold_up_a_forecast_whose_inputs_have_grown():
    """A pin lasts, although the forecast's batches have come to need its room."""
    with with_room_for(12) as cluster:
        renew = pin_before_the_anchor(cluster)
        cluster.open("forecast").observe(dict.fromkeys("zyxt", np.zeros(1 << 17)))
        require_no_wait(cluster, 51, renew)


@open_bug("crash or hang", "P61")
def test_a_reader_does_not_hold_up_a_forecast_that_has_lost_a_machine():
    """A pin lasts, although its room was on a machine that is gone."""
    with with_room_for(9) as cluster:
        cluster.add_node()
        renew = pin_before_the_anchor(cluster)
        cluster.nodes[3].kill()
        eventually(lambda: renew() and cluster.status()["declared_dead"])
        require_no_wait(cluster, 51, renew)


@open_bug("crash or hang", "P61")
def test_a_reader_with_no_pin_does_not_hold_up_a_forecast():
    """Reads of retained commits are not judged, but keep the commits after they have expired."""
    with with_room_for(22) as cluster:
        forecast = create(cluster, "forecast", priority=1, readers="*")
        forecast.run(120)
        ada = Client(cluster.nodes[0].url, cluster.create_token("ada", "read"))

        def read() -> None:
            for k in (0, 50):
                path = f"{forecast._path}/iterations/{k}/cells?low=0,0,0&high=1,1,1"
                assert ada.send("GET", path).status == 200

        read()
        require_no_wait(cluster, 201, read)
