# 685. A leased commit that has expired keeps its two copies

Status: current; 910 adds a third copy

Area: copies and disks

**How it showed.** A reader that had pinned a commit got 410 within its lease, in five ways.

| sequence | cause | fix | test |
|---|---|---|---|
| two disks were lost, one after the repair of the other | leased commits were not repaired | those that have expired are repaired to two copies, and count in `lacking_copies` | `the_lost_copies_of_a_commit_that_only_a_lease_keeps` |
| a drain, and then one lost disk | a drain handed over only the last copy | it leaves two of those | `a_drain_leaves_two_copies` |
| both copies were lost within the retention, which then passed | the anchor before it expired, since the commit was still listed | a leased commit that cannot be read holds that anchor back, and is computed again | `a_leased_commit_that_is_lost_does_not_expire` |
| beside large simulations, the lease was ended a few iterations before its commit expired | [671](671-a-lease-on-an-expired-commit-is-spared.md) spared only commits that had expired already | the same room is given to any commit that can expire, the expired ones first | `a_lease_is_spared_before_its_commit_expires` |
| both holders failed a read for a moment | with no node down, the commit was taken for lost | it answers 503 while any disk is failing. Such a disk no longer ends the leases of [671](671-a-lease-on-an-expired-commit-is-spared.md) either | `has_not_expired_while_it_may_be_read_again` |

A leased commit within its retention is still not repaired. It can be recomputed, so a loss costs its reader only time.

An expired commit has the two copies that a lease has always promised, so two machines that are destroyed at once can take it. A third copy for every lease
would add half to the disk and traffic that readers cause, with no quota. A tag does that. It is a known issue ([863](863-two-ways-to-lose-a-lease-that-stay.md)).

**Cost.** After a loss, repair also copies those blocks, whole. Readers of expired commits keep their 1/64 of the unreserved disk until a run has no other room.
