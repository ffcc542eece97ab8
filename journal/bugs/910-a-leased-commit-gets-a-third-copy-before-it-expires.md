# 910. A leased commit gets a third copy before it expires

Status: replaced by 1490

Area: copies and disks

**How it showed.** A commit was pinned, and its retention passed. Two of five disks were then emptied at once, and it answered 410 within its lease.

**Cause.** A leased commit had two copies, and nothing to be recomputed from once its anchor had expired ([863](863-two-ways-to-lose-a-lease-that-stay.md)).

**Fix.** A leased commit that is past its retention needs as many copies as an anchor, and the anchor before it expires only when it has them. So, until a disk is lost,
it can be recomputed or has three copies. While those are made, other commits past the retention are refused a lease, as during a replay. Otherwise one reader
after another could keep the anchor. Ordinary readers keep no more expired anchors in this way than they may for replays.

| option | why not |
|---|---|
| keep the anchor for as long as the lease | three states and all later batches, and every later anchor while the lease is renewed |
| a third copy of every leased commit | nearly all leases end within the retention |
| reserve the space | readers have no quota, and could have the forecast's batches refused |
| refuse a pin when there is no room for its third copy | every read begins with a pin, so a tight cluster could not be read |
| **a third copy at expiry, from an eighth of the unreserved disk** | |

A first version treated these copies like any repair. The audit's readers lease nearly every commit, so `lacking_copies` never returned to 0. They are now made 16 blocks at a time,
when a node has nothing else to repair. A drain and `lacking_copies` wait only for two copies, as before, so after a loss or a drain an expired commit has two until the third is made again.

**Tests.** `a_commit_that_only_a_lease_keeps_survives_two_disks_that_are_lost_as_it_expires`, `a_stream_of_leases_does_not_keep_an_anchor_from_expiring`, and
`test_a_pinned_commit_that_has_expired_survives_two_lost_disks` on real nodes. The audit no longer excuses a 410 by lost disks.
The two scenarios of repair and drains in [685](685-an-expired-lease-keeps-its-two-copies.md) now run with three copies and with two. The one that pauses all the holders runs
with two, as it did, since three can be a majority of the voters.

**Cost.** One whole copy of each commit that is still leased when its retention passes. With `retention=0` that is each commit that a reader without a number has read in
the last minute. The old anchor and its batches stay until those copies are made.

**What remains.** 0.2.0 promised a lease for "less if leases outgrow the disk", and that still holds. Beyond that eighth, the later of a simulation's expired commits keep
two copies, and beyond their share leases end ([671](671-a-lease-on-an-expired-commit-is-spared.md)). Refusing pins could not prevent this, since disks can be lost or filled after a lease is granted.
