"""A pair that has no simulation confirms a token from one disk, while a folder is mislaid.

B is started on an empty folder by mistake, and cannot write a log there. A takes it for lost, and
leads alone. B confirms a token. Then B has its own folder again, so no disk is bad, and A is
restored from an old copy. The two elect a leader, and the token is gone. See journal 626.
"""

from _voters import copy_folder, eventually, main, put_back, voters

import stratus


def find(cluster):
    a, b = voters(cluster, 2)
    old, own = cluster.dir / "old", cluster.dir / "own"
    b.kill()
    copy_folder(a, old)
    b.dir.rename(own)
    (b.dir / "raft.label.new").mkdir(parents=True)
    b.start()
    with stratus.connect(b.url, cluster.token, discover=False, timeout_s=5) as client:
        assert eventually(lambda: client.tokens() is not None), "B did not join"
        if not eventually(lambda: client.create_token("kept")):
            return None
    put_back(b, own)
    put_back(a, old)
    a.start()
    b.start()
    cluster.wait()
    return all(it["name"] != "kept" for it in cluster.tokens()) and "a confirmed token is gone"


main(2, find)
