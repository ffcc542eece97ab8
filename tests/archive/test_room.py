"""On disks with little room, copies from the archive take only what no other work needs."""

import numpy as np
import pytest

import stratus
from cluster.cases import settle
from cluster.test_tight_disks import ROW, create, with_room_for


def archived_forecast(cluster, folder):
    cluster.archive.set(folder)
    forecast = create(cluster, "forecast", priority=1, retention=0)
    forecast.observe(ROW, id="first")
    forecast.run(60)
    settle(cluster)
    return forecast


@pytest.mark.parametrize("is_open", [False, True])
def test_copies_from_the_archive_give_way_to_the_forecast(folder, is_open):
    with with_room_for(24) as cluster:
        forecast = archived_forecast(cluster, folder)
        states = [forecast.read(expired) for expired in (10, 20)]
        assert [state["count"][0, :4, :4].sum() for state in states] == [4, 4]
        if not is_open:
            states.clear()

        large = dict(zip("zyxt", np.random.default_rng(0).random((4, 1 << 17)), strict=True))
        for number in range(2):
            forecast.observe(large, id=f"large-{number}", lifetime=1)
        forecast.tag("analysis")
        forecast.run(160)
        assert len([it for it in cluster.status()["simulations"] if it["name"][0] == "~"]) < 2

        # A reader whose copy has gone gets another, once there is room.
        forecast.untag("analysis")
        settle(cluster)
        for state in states:
            assert state["count"].sum() == 4


def test_a_commit_whose_copy_has_no_room_has_expired(folder):
    with with_room_for(13) as cluster:
        forecast = archived_forecast(cluster, folder)
        with pytest.raises(stratus.ExpiredError, match="no free room"):
            forecast.read(10)
        assert [it["name"] for it in cluster.status()["simulations"]] == ["forecast"]
