"""An archive that an earlier release wrote. Never write it again to make the test pass.

It has five cycles of the forecast with a tag, and a fork of the last commit that was deleted.
"""

import tarfile
from pathlib import Path

from archive.forecast import CYCLE, Forecast
from archive.test_restore import local_cluster


def test_it_is_restored_continued_pruned_and_restored_again(tmp_path):
    with tarfile.open(Path(__file__).with_name("format-3.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(tmp_path / "archive") == {"forecast": 5 * CYCLE}
        assert cluster.archive.undelete("trial") == 5 * CYCLE
        # The batches of the first five cycles count once.
        (forecast := Forecast(cluster, shape=(2, 4, 5))).cycles(range(7))
        assert forecast.sim.identity == f"1-{0:016x}"
        (trial := cluster.open("trial")).run(180)
        cluster.archive.wait()
        trial.delete()
        assert cluster.archive.undelete("trial") == 180
        cluster.archive.prune(0)
        assert not cluster.archive.verify().problems
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(tmp_path / "archive") == {"forecast": 245, "trial": 180}
        for k in 30, 7 * CYCLE:
            forecast.check(cluster.open("forecast").read(k), k)
