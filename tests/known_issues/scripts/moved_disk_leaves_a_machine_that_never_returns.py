"""A disk that moves to a machine whose node is down leaves its former machine enrolled for good.

The ledger takes it for an exchange of labels (journal 842). Four machines then have four voters.
"""

from _voters import eventually, main, voters


def find(cluster):
    _, _, _, emptied, moved = voters(cluster, 5)
    emptied.wipe()
    assert eventually(lambda: any(n["status"] == "down" for n in cluster.status()["nodes"]), 120)
    moved.kill()
    moved.machine = emptied.machine
    for node in (moved, emptied):
        node.start()
    cluster.wait()

    def left_over():
        return [n["machine"] for n in cluster.status()["nodes"] if n["status"] == "down"]

    return not eventually(lambda: not left_over()) and f"every node runs, but {left_over()} is down"


main(5, find)
