"""A folder opens whole although its log has an entry at which release 0.3.0 stopped every node."""

import tarfile

import pytest

import stratus
from cluster.cases import assert_same_bits
from formats import contents, two_verdicts


@pytest.mark.filterwarnings("ignore::stratus.DoubtfulCommitWarning")
def test_a_folder_with_two_verdicts_in_one_entry_opens_with_every_commit(tmp_path):
    with tarfile.open(two_verdicts.PACKED) as file:
        file.extractall(tmp_path, filter="tar")

    def expected(k):
        return stratus.reference(two_verdicts.model, two_verdicts.initial(), [], until=k)

    with contents.local_cluster(tmp_path / "cluster") as cluster:
        assert [it["faulty"] for it in cluster.status()["nodes"]].count(True) == 1
        parent = cluster.open("parent")
        assert parent.committed == two_verdicts.FORKED_AT
        for k in range(parent.committed + 1):
            assert_same_bits(parent.read(k), expected(k))
        last = two_verdicts.SOUND_UNTIL
        for name in two_verdicts.FORKS:
            fork = cluster.open(name)
            commits = [it.iteration for it in fork.history().commits]
            assert commits == list(range(two_verdicts.FORKED_AT, commits[-1] + 1))
            assert_same_bits(fork.read(last), expected(last))
        assert not any("ledger differs" in node.log.read_text() for node in cluster.nodes)
