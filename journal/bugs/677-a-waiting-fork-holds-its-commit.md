# 677. A waiting fork holds its commit

Status: current

Area: copies and disks

**How it showed.** 8 or 9 of 30 forks of a running simulation failed with "has expired".

**Cause.** The commit expired while the fork waited for its third copy. It could also expire between the lease that chose it and the entry of the fork.

**Fix.** A commit that forks wait for holds back the anchor before it, until the last of them is made or its lease ends.
A fork that names no iteration takes the newest commit when its entry is applied.

**Test.** `the_newest_commit_does_not_expire_while_forks_wait_for_its_copies`.

**Cost.** A fork that is abandoned while it waits keeps old anchors for about 60 s ([687](687-waiting-tags-and-forks-keep-few-anchors.md)).
