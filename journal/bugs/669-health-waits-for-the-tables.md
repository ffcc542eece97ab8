# 669. Health waits for the tables

Status: current

Area: copies and disks

**How it showed.** A rolling restart made `observe` fail. Each node answered 200 after 0.4 s, and the operator restarted the next.

**Cause.** A node listed no page of the batch table for 100 s more, because it was reading its free space from a slow disk.

**Fix.** `/v1/health` answers 503 until the node has claimed its pages. The node serves requests and takes steps meanwhile, as before.

**Test.** `test_a_node_is_not_healthy_until_it_has_verified_all_its_records`.

**Cost.** Whoever waits for health, such as `LocalCluster`, also waits for that verification.
