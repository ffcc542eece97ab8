# 917. A second reading of 910 to 914

Status: current

Area: copies and disks

## Attacks on real nodes

| fix | sequence | outcome |
|---|---|---|
| 912 | one page of the same block is unreadable on all three holders at a start, and then readable | **broke**: 503 until a restart. See [915](915-a-running-node-finds-the-records-that-its-start-missed.md) |
| 912 | the same, with files that cannot grow, and a write soon after the start | held, but a test of the store broke it (915) |
| 914, parcels' serial numbers | 0.2.0 takes 1,500 batches through three nodes. This release opens the folders three times, with 600 more batches each time, and one disk is emptied | held: right counts, a right replay, and no ledger mismatch |
| 910 | a reader pins a fast run and holds one commit, and a disk is emptied | expiry **starved** ([916](916-new-anchors-do-not-starve-a-third-copy.md)). Repair did not: `lacking_copies` was 0 again within 30 s, and the held commit was always right |
| 910 | the audit's `kill`, four times before 916 and once after | passed each time |
| 911 | an ordinary user reads a history in a loop, or follows a run with the Python client | no refusal, but these reached only 6 and 13 commits a second |
| 911 | she pins each new commit over HTTP, and releases none | 429 after 1,024 pins in 28 s. Her next `read()` succeeded after 33 s |
| 913 | read only | nothing found |

**The refusal of 911 stays.** 0.2.0 served that reader, by ending leases that it had granted. It takes more than 17 different commits a second, of one simulation, for one user. People who share a
token share that limit, but a commit counts once however many read it. The Python client releases the leases of commits that it finds on disk, and waits out a 429. A commit that had to be replayed keeps
its lease for the minute.

## The changed checks

| check | against 0.2.0 |
|---|---|
| `age.rs`, `audit/leases.py` | stricter. Every old condition is there, or is narrower |
| `check/accounts.rs` | new, so nothing was loosened |
| `check/forks.rs` with `check/surplus.rs` | as strict, but for a copy beyond the third, which [686](686-copies-beyond-the-third-are-given-up.md) has to give up. With a planted bug that gives up a third copy, `surplus.rs` failed three scenarios of three |
| `test_extremes.py` | the same disks again. It accepts one refusal that the old test did not, only beside three of the largest simulations, and still requires the tag in the end. We did not repeat the run of 0.2.0 that showed the old rule to be wrong |
| `scenarios/leases.rs` | the same assertions. The test that pauses all holders still has two, so no test pauses three |

Each of these fails with its fix taken out: `a_user_with_too_many_leases_is_refused_the_next_and_nobody_else_is`, `a_lease_outlasts_any_number_of_later_ones`,
`a_commit_that_only_a_lease_keeps_survives_two_disks_that_are_lost_as_it_expires`, `a_stream_of_leases_does_not_keep_an_anchor_from_expiring`, and the five tests of 915 and 916.

## The time of a restart

An ageing run on overloaded cores failed with 2.22 s when young and 3.36 s when old. The two clusters take turns, so load slows both. But each node scans its batch and commit tables from a second after
it has joined ([328](../328-what-slowed-an-old-clusters-restart.md)), and those grow with age. A restart that takes longer than that second overlaps the scan, and the count of bytes read ends before it.
That is the likely cause. It is not established, since the run has not been repeated on an idle machine.
