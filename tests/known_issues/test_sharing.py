"""Open bugs in what users leave to the forecast."""

from cluster.cases import eventually
from cluster.test_tight_disks import as_reader, create, with_room_for
from known_issues.marks import defect, open_bug


@open_bug("crash or hang", "P61")
def test_a_reader_does_not_hold_up_a_forecast_whose_disks_have_room_for_no_pin():
    """On disks with no room for one more cycle, a reader of an old commit holds up the forecast."""
    with with_room_for(9) as cluster:
        forecast = create(cluster, "forecast", priority=1, readers="*", retention=0)
        forecast.run(49)
        sim = as_reader(cluster, "ada")
        sim.url(49)
        forecast.run(51, wait=False)

        def has_ended_or_waits():
            sim.url(49)
            return forecast.committed == 51 or "readers of expired" in str(cluster.status())

        eventually(has_ended_or_waits)
        with defect():
            assert forecast.committed == 51
