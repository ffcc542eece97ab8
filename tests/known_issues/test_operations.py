"""Open bugs in access."""

import contextlib
import pickle

import stratus
from cluster import voting
from cluster.cases import Case, eventually, nudging
from known_issues.marks import defect, open_bug
from stratus.client.credential import Credential


@open_bug("security", "P73")
def test_a_node_that_is_cut_off_shows_a_revoked_token_nothing():
    """A node that is cut off goes on showing names, digests and progress to a revoked token."""
    with stratus.LocalCluster(3, threads=1) as cluster:
        *others, apart = cluster.nodes
        cluster.simulation("shared", nudging(), Case().initial, readers=["ada"])
        ada = stratus.connect(apart.url, cluster.create_token("ada"), discover=False)
        ada.open("shared")
        apart.pause()
        admin = stratus.connect(others[0].url, cluster.token, discover=False)
        eventually(lambda: "down" in {node["status"] for node in admin.status()["nodes"]})
        admin.revoke_token("ada")
        voting.cut_power(others)
        apart.resume()
        with defect(), contextlib.suppress(stratus.AccessError, stratus.UnavailableError):
            assert not ada.status()["simulations"]


@open_bug("security", "P75")
def test_pickling_leaves_no_token_on_disk(tmp_path, monkeypatch):
    """Pickling leaves a token that came from no file in a private file, which nothing deletes."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    pickle.dumps(Credential.of("stratus_pickled"))
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    with defect():
        assert not any("stratus_pickled" in path.read_text() for path in files)
