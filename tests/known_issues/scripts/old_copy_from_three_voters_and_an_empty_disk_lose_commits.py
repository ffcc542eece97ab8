"""Five voters do not survive an empty disk beside an old copy from when there were three voters.

C is down while the cluster grows to five voters and commits. Then all restart: A from a snapshot
made before that, B with an empty folder, and C with its own. The others are slow to start. Journal
610 shows that A and C see just what three voters see after a restart with one empty disk.
"""

from _voters import copy_folder, forgotten_commits, main, roll_back, simulation, voters


def find(cluster):
    a, b, c = voters(cluster, 3)
    forecast = simulation(cluster)
    forecast.run(3)
    copy_folder(a, cluster.dir / "old")
    c.kill()
    for _ in range(3):
        cluster.add_node()
    voters(cluster, 5)
    forecast.run(6)
    for node in cluster.nodes:
        node.kill()
    roll_back(a, cluster.dir / "old")
    b.wipe()
    for node in (a, b, c):
        node.start()
    return forgotten_commits(cluster, c, 6)


main(3, find)
