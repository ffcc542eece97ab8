# 119. Reserving the disk that retained commits need to be read

Status: current, and extended by 1490

**Problem.** With a long retention, four disks of 40 MiB filled with anchors. Commit 25 was within its retention
and could not be read, because reading it is a replay, and a replay writes. The error blamed unreachable machines.
Runs were accepted or refused as disks came and went. Nothing refused work until a write had already failed.

**Decision.** The ledger keeps an account (`crates/ledger/src/space.rs`): lasting data with its copies, four states
for each head, and four for one replay, within 90% of the disks. Whatever adds lasting data is checked against it.
A run pauses just before an anchor, since only anchors grow. The same case now pauses at commit 999 with every node
up, refuses 10 runs of 10, and reads commit 25.

- **Refusing `run(until=N)` at once**, if the anchors up to N would not fit, was rejected. People ask for a far
  goal and cancel, or shorten the retention on the way.
- **An anchor that replaces the oldest is never refused.** Otherwise a steady forecast would stop when it lost machines.
- **States count at their raw size.** Counting what is stored would admit more, but a field of zeros can stop
  compressing at any iteration. The price is that compressible runs are refused early.
- **Replays in memory** would need no reserve, and would work on a file system that others have filled. They need
  commits without receipts, and holders that are not disks. Not built.

**Wrong guesses.** We first counted bytes alone. The simulator's disks filled long before the account did, because
each block of a small state takes a whole page. Then archived batch ids filled them. Records are now charged a page
each, and files are counted.

**What stays.** We hoped to delete the rules of [entry 93](093-out-of-full-disks.md). They stay, because an account
cannot stop another program from filling a file system, nor machines from being lost. Nodes now report their file
system's room every 10 s, so slow filling is refused in time.

**A stall found on the way.** Seed 5 of `a_window_that_is_wider_than_the_disks` stalled for good once schedules
shifted. One disk was filled exactly by a commit's chains, and rewriting a chain as a whole block needs room for
that block. A disk with chains now holds a placeholder record of that size. The scenario then passed on 40 seeds.
