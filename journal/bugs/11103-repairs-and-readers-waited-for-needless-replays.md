# 11103. Repairs and readers waited for needless replays

Status: current

Area: copies and disks

**How it showed.** The audit's `start_on_other_folders` failed in a full run of the tests. And in an outside test with `keep_every=1` and two nodes down, a read of a kept commit had no answer after a minute. Nothing was lost.

**Cause.** There were four.

- Each replay made one wanted commit, and paid for a plan and a move of blocks.
- A reader of a kept commit was queued with the repairs, behind thousands of older ones. Each review of those took time in proportion to the square of their number.
- Leased commits past their retention were replayed with no request. A new leader took all their leases for just renewed.
- A reader who had given up kept its place for 67 s.

**Fix.** One replay goes through all the commits on its path, and makes way after 50 iterations. A reader has its turn whatever keeps its commit, and a deserted commit comes last.
An overdue lease with no copies is evicted, and not replayed. [11100](../11100-where-repair-spent-its-time.md) has the options.

**Test.** The scenarios of `replays.rs`, and the unit tests of `replay_rounds.rs`.
