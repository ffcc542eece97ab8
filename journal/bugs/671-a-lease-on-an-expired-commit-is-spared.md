# 671. A lease on an expired commit is spared while the disks have room

Status: current

Area: copies and disks

**How it showed.** On real processes, a reader that had pinned a commit got 410 after 8 s, on disks that were mostly empty. Others were reading old commits of the same simulation.

**Cause.** Running simulations share the spare disk in proportion to their states, so beside large ones a small simulation has room for few of its own. Its older
leases then ended, whether that cost their readers a recomputation or the commit.

**Fix.** Leases on commits past their retention may take 1/64 of the unreserved disk beyond that share, while no disk is full.

**Test.** `a_lease_on_an_expired_commit_outlasts_other_leases`.

**Cost.** That much disk for each simulation with such readers, until a disk fills.
