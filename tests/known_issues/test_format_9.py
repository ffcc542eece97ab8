"""What is left of the hidden simulations that storage format 9 made when it set batches aside."""

import pytest

import stratus
from formats import contents
from formats.test_recordings import FORMAT_9, unpack
from known_issues.marks import defect, open_bug


@pytest.fixture
def upgraded(tmp_path):
    unpack(FORMAT_9, tmp_path)
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@open_bug("other", "P97")
def test_a_commit_before_an_old_set_aside_is_forked_with_its_later_batches(upgraded):
    """`later_batches=True` is refused for a commit before a `set_aside` of storage format 9."""
    sim = upgraded.open("set-aside")
    with defect(stratus.InvalidError, "an earlier release"):
        sim.fork("again", 2, later_batches=True)


@open_bug("other", "P94")
def test_an_old_set_aside_takes_nothing_from_the_quota(upgraded):
    """Each `set_aside` of storage format 9 counts as a simulation until earlier commits expire."""
    own = [it for it in upgraded.simulations() if it["owner"] == "admin"]
    used = upgraded.limits()["simulations"]["used"]
    with defect():
        assert used == len(own)
