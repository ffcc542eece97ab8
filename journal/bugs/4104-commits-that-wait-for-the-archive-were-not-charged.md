# 4104. Commits that wait for the archive were not charged

Status: current

Area: copies and disks

**Who found it.** An outside test of the operator's tools ([3655](3655-a-long-name-of-a-coordinate-filled-all-disks.md)).

**How it showed.** While the archive lagged, one user's run kept an anchor for every 50 iterations, beyond any quota and into the forecast's reserve (P61).

**Cause.** The charge followed the retention alone.

**Fix.** Such anchors and their commits are charged, but for the first, which an archive that keeps up needs too. The run pauses before an anchor that would pass the limit or the pool, and goes on when the archive does.

**Tests.** `commits_that_wait_for_the_archive_pause_a_run_at_its_owners_quota`.

**Cost.** An ordinary run pauses sooner while the archive is away.
