# 669. Health waits for the tables, and a limit on file size is a full disk

Status: current

**A rolling restart made `observe` fail.** Each node answered 200 after 0.4 s, and listed no page of the batch table for 100 s more, because it was reading its free
space from a slow disk. The operator had restarted every holder by then. `/v1/health` now answers 503 until the node has claimed its pages. The node
serves requests and takes steps meanwhile, as before. The cost is that whoever waits for health, such as `LocalCluster`, also waits for that verification.

**Under `ulimit -f`, every node died of SIGXFSZ.** The node now ignores the signal, and takes the limit for the size of its disk, so the reservation refuses
data in time.

Both tests are in `tests/cluster/test_limited_disks.py`.
