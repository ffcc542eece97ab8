# 1361. A founder's copy from before a restore reports health

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: checks and costs

**How it showed.** `make audit` on ten nodes that share machines, seed 7161409, drew `restore_all` and then `roll_far_back`. The founder started on a copy from when it was the only voter.
It led a cluster of one. Its health check and its status answered 200, with no simulation, for the rest of the run. That breaks P42, and the audit also reports P25 and P53, since the node never came back.
Every other request that it answered got 503, so it confirmed nothing. The other nine nodes went on.

**Cause.** Such a copy learns that it is old from another node's epoch ([600](600-an-old-copy-of-the-founder.md)). A restore gives the cluster a new id, so the copy ignores those nodes ([1343](1343-a-copy-from-before-a-restore.md)).
It logs that a folder which was not restored must be emptied.

**No fix was tried**, for lack of time. 1343 shows why the node cannot catch up by itself. But a sole voter that hears another cluster with its own certificates could fail its health check.

**Test.** `founders_copy_from_before_a_restore_reports_health.py` is expected to fail.
