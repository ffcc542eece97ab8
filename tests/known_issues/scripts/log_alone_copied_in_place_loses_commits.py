"""An old log that is written into its own file acts like a snapshot, if file times are coarse.

B is down while A and C commit. Then all restart: A with its earlier log, and an empty folder where
C was. The log has its own inode, and the time of `raft.stamp` has been cut to whole seconds, as
some file systems do. See journal 1215.
"""

import time

from _voters import forgotten_commits, main, simulation, voters


def find(cluster):
    a, b, c = voters(cluster, 3)
    forecast = simulation(cluster)
    forecast.run(3)
    b.kill()
    a.pause()
    earlier = (a.dir / "raft.redb").read_bytes()
    a.resume()
    # A copy of the whole folder would now be noticed.
    time.sleep(2)
    forecast.run(6)
    a.kill()
    c.kill()
    (a.dir / "raft.redb").write_bytes(earlier)
    c.dir.rename(cluster.dir / "moved")
    for node in (a, b, c):
        node.start()
    return forgotten_commits(cluster, b, 6)


main(3, find)
