"""Open bugs in access, shared limits and data disks."""

import contextlib
import itertools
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


@open_bug("other", "P61")
def test_simulations_that_were_never_loaded_leave_room_for_another_user():
    """Three users' unloaded simulations can take all the disk quota that ordinary users share."""
    with stratus.LocalCluster(3, threads=1, disk="200MB") as cluster:
        model, numbers = nudging().compile(3).to_json(), itertools.count()
        for user in "ada", "bo", "cy":
            client = stratus.connect(cluster.dir, cluster.create_token(user))
            for side in 512, 256, 128, 64, 32, 16:
                with contextlib.suppress(stratus.CapacityError):
                    for _ in range(10):
                        path = f"/v1/simulations/empty-{next(numbers)}"
                        definition = {"shape": [4, side, side], "model": model}
                        client._transport.change("PUT", path, definition)
        late = stratus.connect(cluster.dir, cluster.create_token("di"))
        with defect(stratus.CapacityError):
            late.simulation("own", nudging(), dict.fromkeys(Case().initial, 0), shape=(4, 64, 64))
