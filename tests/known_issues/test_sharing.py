"""Readers beside a forecast, on disks with little room."""

import numpy as np

import stratus
from cluster.cases import settle
from cluster.test_tight_disks import ROW, create, with_room_for
from known_issues.marks import defect, open_bug


@open_bug("other", "P61")
def test_copies_from_the_archive_give_way_to_the_forecast(tmp_path):
    with with_room_for(24) as cluster:
        cluster.archive.set(tmp_path)
        forecast = create(cluster, "forecast", priority=1, retention=0)
        forecast.observe(ROW, id="first")
        forecast.run(60)
        settle(cluster)
        for expired in 10, 20:
            assert forecast.read(expired)["count"].sum() == 4

        impatient = stratus.connect(cluster.dir, timeout_s=10).open("forecast")
        large = dict(zip("zyxt", np.random.default_rng(0).random((4, 1 << 17)), strict=True))
        with defect(stratus.Error, "disk"):
            for number in range(2):
                impatient.observe(large, id=f"large-{number}", lifetime=1)
            impatient.tag("analysis")
            impatient.run(160, timeout_s=10)
