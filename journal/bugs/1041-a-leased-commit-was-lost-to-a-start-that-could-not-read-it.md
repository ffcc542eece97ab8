# 1041. A leased commit was lost to a start that could not read it

Status: current; extended by 1047

Area: copies and disks

**How it showed.** We staged what [915](915-a-running-node-finds-the-records-that-its-start-missed.md) had only read. Two machines started while one block of a commit that only a lease kept
failed its reads on both. The reader got 410 at once, and the commit did not come back when the errors ended. That happened on six seeds of six.

**Cause.** Both copies were the ends of chains. A start that misses a link releases the differences after it, and the bases before it are then not wanted.
On three machines the third copy is whole, but two make none. The 410 came because the ledger cannot tell a hidden record from a lost one.

**Fix.** While only two copies are wanted, the leased commits that would get a third are rewritten whole, as tags are. A leased commit with a missing block answers 503.
Such a read does not renew the lease, so a commit that is really lost answers 410 within a minute.

**Tests.** `a_commit_that_only_a_lease_keeps_outlasts_a_start_at_which_no_holder_can_read_it` and `a_hidden_commit_has_not_expired_until_its_lease_has_lapsed`. Each fails on six seeds of six without its fix.
The test of [679](679-a-withdrawn-block-keeps-its-base.md) no longer has a chain to keep, so `a_withdrawn_block_of_a_retained_commit_is_restored_from_its_chain` now shows that fix.

**Cost.** On two machines, each holder writes such a commit once more, whole. That can take a quarter of the unreserved disk. A reader of a lost commit waits up to a minute for its 410.

**What remains.** Leases that outgrow the room for third copies keep their chains. Whole blocks for many consecutive commits would fill the disks, and that ends every lease.
A commit that stays hidden for longer than its lease lasts expires.
