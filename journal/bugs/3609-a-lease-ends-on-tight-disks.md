# 3609. On tight disks a lease ends with its retention

Status: open

**Who found it.** A second reading of changed tests ([1485](1485-a-second-reading-after-the-merge.md)).

**How it showed.** If a quarter of the unreserved disk is less than three states, a pinned commit answers 410 once its retention has passed (P6).

**Cause.** Its span does not fit, and a lease has no form without one.

**Fix.** None has been tried. Such a lease could keep only its two copies, as it did before [1490](../1490-a-lease-keeps-its-anchor.md). Their chains can be larger than the span, and it would still end when the run needs the room. A whole fix reserves the span when the commit is pinned, and refuses a pin that does not fit.

**Tests.** `test_a_pinned_commit_outlasts_its_retention_on_tight_disks`, which is expected to fail.
