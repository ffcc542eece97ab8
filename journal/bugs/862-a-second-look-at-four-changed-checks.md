# 862. A second look at four changed checks

Status: current; 914 replaces two of these checks

Area: copies and disks

Each was compared with its form in 0.2.0, by somebody who had not changed it.

| check | finding | change |
|---|---|---|
| `check/forks.rs` lets a holder give up a fork's copy if three other machines keep theirs | the promise is three copies, and a checkpoint that is replaced by one with fewer is still caught. But a holder that the same entry had marked down counted among the three, though decisions are applied before commands | such a holder no longer counts, unless the entry has a join, which can displace a node later |
| `host.rs` excuses a stranded drain | exact: it takes only the ledgers that the node held in the advance in which it decided | none |
| `host.rs` excuses a drain that is given up for lack of a leader ([607](607-a-drain-ends-without-a-leader.md)) | looser: during faults, or after any election, it accepted a node that gave up at once. Nothing checked the 20 s | `a_drain_outlasts_a_quarter_of_a_minute_without_a_leader` requires that the drain goes on, and ends. The random runs still accept that exit during any fault |
| `sharing.rs` reads commit 20 in place of 10 | as strict. A read that waits for a replay no longer holds memory, so it would not fill the node. The refusal at priority 0 is still required, and proves that the node is full | none |
| `age.rs` bounds the ledger's growth in bytes, in place of 10% | stricter. The number of encoded values must now be equal. With 40 batches it allows 740 B in place of 965 B. With 1,200 it allows 7,700 B in place of 7,230 B, and the growth is 7,571 B, all of it in the widths of numbers | none |

## A pinned commit that answered 410

An audit of three nodes broke P6 before the last fix of [685](685-an-expired-lease-keeps-its-two-copies.md). Commit 86 was pinned, and answered 410 five seconds later. Its record leaves one cause.

- A node was down, so a commit that was still listed would have answered 503. The lease had therefore ended.
- It had not lapsed, its reader had not released it, and both other nodes were up, so it was not in a run's way.
- Commits 88, 90 and 91 were read after it, while it was within its retention. Beside six states of 19 MB and a replay, we reckon that its simulation's share was the minimum of two leases.

That is the sequence of `a_lease_is_spared_before_its_commit_expires_too`. The further room is now about 90 states of that simulation. The audit's seed was not run again.

## The store, and blocks that are left out

We read [679](679-a-withdrawn-block-keeps-its-base.md) to [683](683-scrubbing-is-watched.md) for crashes at each step, and [661](661-a-commit-lists-digests-unless-it-was-placed-once.md) for an iteration that is placed twice without digests, and found no fault.
Pages that are set aside hold only released records, which a restart has always been able to find again. The extra generation is an empty group. A run that restarts has a new id, and so no record of first placements.
