# 71. One full disk, and every reader's commit was computed again

Status: current

**Problem.** The first `forecast-day` on 1,000 nodes finished its first cycle in 36 s, and then did not
finish reading its answer in two minutes. The leader's log showed the whole cycle being replayed from its
anchor, five times.

The machine had little disk free, so each node's share was 18 MB. Three faults then made a chain.

1. **A batch of 250,000 rows is 10 MB**, and its three holders' shares filled.
2. **One full disk took every lease away** but the newest two. That rule was made for 8 nodes, where one
   disk is an eighth of the room. Commits come several at a time here, so a reader's lease was gone before
   its read had ended.
3. **A reader without a lease gets a replay.** That is the promise, and it took 25 s and more disk, during
   which the other readers lost theirs.

Even with no disk full, the budget charged a lease on the newest commit for its whole chain of differences,
which the head of the run keeps anyway. So a merely tight disk also allowed just two leases.

**What we changed.**

- Leases on the head's own chain, and on the chain before while the head's is short, pay only the small
  charge for sharing.
- Leases give way when more than a 64th of the disks are full: still one disk, below 64 nodes.
- The nodes of a local cluster share one real disk, so an equal share is only a plan. Each may exceed it by
  256 MB (`--disk-slack`). A limit that the user gives stays hard.

With the same disk, two cycles then took 23.0 and 19.8 s, with no replay, and none of 2,163 reads failed.

**Considered and not done.** Refusing new leases, rather than ending old ones, would break the promise that
`newest` is the newest. Cutting a batch into smaller parcels would make its atomic record span several.

**Reads are still slow there**: a median of 0.78 s and a slowest 1% of 2.4 s, on a busy 32-core Xeon VM. Each
went to another node, which had to connect to every holder of the window. A client now keeps to 16 nodes:
0.60 s and 2.3 s. The rest is a lease's trip through the log and a few hops, on cores that are all taken.

## The other way round: a replay that starved the head

The audit's `tight` scenario (seed 53602) then found a stall. Two of six nodes were killed, the head went back to
an anchor, and a reader's replay ran from an older one. The head made 7 iterations in 140 s. No bit was wrong.

- Each run had a budget as if it were alone. They now divide it.
- The window shrank only *while* disks were full. A disk works again as soon as anything is freed, so the window
  widened and filled it again, every three seconds. The ledger now remembers a full disk for 128 entries; it has to
  be the ledger, because a leader whose disk is full hands over.
- While many are full, records are whole rather than chained, readers' replays wait for the head, and no new
  lease may keep an anchor past its retention. At first we also ended those that were already waiting; the audit
  (seed 4242) showed a reader who was given the newest commit, and 410 five seconds later. Then we ended
  none, and the same seed wedged the cluster: readers kept anchor 50 while the head laid down four more. So they are
  spared one overdue anchor, and none once fewer than two disks have room.
- A lease that waited for its commit never lapsed, so a replay outlived its reader. Readers now renew while they
  wait. Started on the stalled cluster's disks, the mended nodes reached their goal within 10 s; the old ones had
  not after 90.

**Still slow.** With two of six nodes killed and the rest near the least disk that the operations guide allows,
seed 4242 made no new commit for 80 s: the head's recovery and a reader's replay each crawled, one iteration
at a time, between full disks. It ended by itself. Stopping readers' replays while the head recovers is the next
thing to try. ([Entry 93](093-out-of-full-disks.md) tried it, and found other causes.)

## Two nodes on probation, and no third copy

`test_full_disks_refuse_batches_and_keep_commits_readable` then failed once, on a loaded machine. After the space
was freed, two of four nodes were on probation for their disks, and the other two did all the work. With two
working, no anchor could get its third copy, so none expired, and in three seconds those two were full. The pairs
swapped places like that for two minutes. The leader had always ended a probation if *two* copies needed the node.
It now does so for the third as well.
