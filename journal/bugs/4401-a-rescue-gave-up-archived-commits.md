# 4401. A rescue with an old ledger gave up archived commits

Status: current

Area: the archive

**Who found it.** An outside test of the archive.

**How it showed.** Commit 50 was reported as archived. The cluster was rescued with a ledger of commit 0, and nothing could then restore commit 50.

**Cause.** The first catalog of the new term described the ledger, and nothing else led to the later manifests.

**Fix.** That catalog first records them as a deleted simulation, a branch that shares the folder and can be undeleted beside the other. This holds after any return to a backup too. While the rescued simulation has nothing new, catalogs also go on listing the later commits. Leaving the archive alone until an operator acts was the first idea. It would have left all new commits unarchived, just when the cluster has lost most of its machines.

**Test.** `tests/archive/test_branches.py`.

**Cost.** A simulation with two branches is not pruned until one is gone, so a daily `prune --older-than 30d` frees nothing of it for 30 days. Each restart reads a few small files for each simulation.
