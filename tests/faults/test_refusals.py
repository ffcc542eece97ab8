"""When durability cannot be met, new work is refused with a reason, and resumes by itself."""

import contextlib
from pathlib import Path

import stratus
from stratus.models import storm

from .rig import Rig
from .workload import Workload


def test_full_disks_refuse_batches_and_keep_commits_readable(tmp_path: Path) -> None:
    with contextlib.closing(Rig(tmp_path, Workload(seed=1), nodes=4, disk="48MiB")) as rig:
        rig.settle()
        ballast = Workload(seed=2, shape=(4, 16, 16), rows=50_000)
        rig.cluster.simulation("ballast", storm, ballast.initial(), progress=False)
        hog = stratus.connect(rig.cluster.dir, timeout_s=10).open("ballast")
        refusal = None
        for index in range(1000):
            try:
                hog.observe(ballast.batch(str(index)), id=str(index))
            except (stratus.CapacityError, stratus.UnavailableError) as error:
                refusal = str(error)
                break
        assert refusal is not None
        assert "disk" in refusal
        assert rig.clients.read(None, None, rig.clients.patient).ok
        rig.cluster.open("ballast").delete()
        rig.settle()
        rig.verify()


def test_one_machine_alone_takes_nothing_however_many_nodes_it_has(tmp_path: Path) -> None:
    machines = ["a", "a", "a", "b"]
    with contextlib.closing(Rig(tmp_path, Workload(seed=3), nodes=4, machines=machines)) as rig:
        rig.settle()
        rig.nodes[3].kill()
        with rig.minority(rig.nodes[:3]):
            pass
        rig.nodes[3].start()
        rig.settle()
        rig.verify()
