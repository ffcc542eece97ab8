# 12201. Substitutes for a stalled disk

Status: current. It changes how long a stalled disk is waited for ([8401](8401-wait-as-long-as-the-takeover-takes.md)).

**Problem.** On a forecast day on 50 machines at 7eddf217, stalled disks cost 1.5, 3.3, 0, 4.4 and 5.2 s of five cycles. One write waited for 1 to 14 s, and its node computed and answered all the while.
The window hid about 2 s. The takeover came after 4.3 s, often as the stall ended, and two of them decoded 11,000 records. In a cycle's last iterations nothing was hidden.

A commit needs two flushed copies of each block, and the ledger can already list any holders. Only the tasks were tied to two particular nodes.

## The options

A node holds 1.3 GB of cells, and writes 90 MB in each iteration of 0.42 s. It has about ten partners, whose links carry 280 MB/s. Only the last option was built, so the other figures are estimates.

| option | bytes | at a cycle's end it costs | why not |
|---|---|---|---|
| A wider window ([12200](12200-a-wider-window-behind-input.md)) | none | the whole stall | |
| A takeover after 1 or 2 s | 1.1 GB, and rows | 3 to 4 s | It recomputes the open iterations, and loses a sound node for the rest of the cycle. The model of [9200](9200-relief-within-the-open-iterations.md) found it slower than waiting |
| Another node flushes only the late differences | 90 MB an iteration | 0.6 s | The second copy would be a chain on two disks. Restarts, drains, repair and the count of copies would all have to know that |
| Another node gets only the newest iteration, whole, and the earlier ones are committed with it | 0.8 GB, now and then | 1 s | Those earlier commits would be on one disk, which P1 forbids |
| **Another node begins a chain of its own** | 1.9 GB, and then 90 MB an iteration | 1 s | |

The last needs no new entry, format or way to recover: a *substitute* is a second holder that the plan did not name. It also races the stalled disk, so a needless one costs bytes and no wait.

## The rules

[The protocol's notes](../crates/protocol/README.md#stalled-disks) have the thresholds. These are the reasons.

- **The leader chooses,** since only it sees whether the commit waits for that disk, and whether all disks are slow. Nodes that share a disk would otherwise each write a whole state more.
- **A block gets a substitute only once the stalled node has it in memory.** Otherwise commits would run ahead of that node's steps, and it would have to fetch its own blocks.
- **The other holder sends,** so ten links share the bytes. A twin would have overwritten the cells by then, so it is told to keep them as soon as the disk is late. Keeping them always would cost every calm iteration the overwriting.
- **The stalled node's result is still compared** with its twin's, and the commit lists its blocks' digests. The node may then go on from its own cells, although the commit does not list it.
- **The verdict waits,** for about 12 s at full size. A second of substitutes moves about an eighth of the bytes of a takeover.

## Measurements

Twelve simulated machines, a cycle of 50 iterations of about 0.35 s, in which most blocks have no twin. The figures are the seconds added to a calm cycle of the same build, as the mean of three worlds.
Any new message gives a world another history, which alone moved its calm cycle by up to 2.3 s. The simulated disk wakes once a second, and its reads hang too.

| the stall begins at commit | stall, s | 7eddf217's rules | with the wider window | and substitutes | and the later verdict |
|---|---|---|---|---|---|
| 0 | 2.5 | 1.6 | 1.3 | 0.0 | 0.0 |
| | 5 | 4.2 | 3.6 | 0.0 | 0.0 |
| | 14 | 5.6 | 5.5 | 1.5 | 0.1 |
| 24 | 2.5 | 0.1 | 0.1 | 0.0 | 0.0 |
| | 5 | 2.1 | 2.1 | 0.0 | 0.0 |
| | 14 | 4.0 | 4.0 | 0.2 | 0.2 |
| 46 | 2.5 | 2.0 | 2.0 | 0.1 | 0.1 |
| | 5 | 4.0 | 4.0 | 0.1 | 0.1 |
| | 14 | 6.2 | 6.2 | 0.1 | 0.1 |

A build whose twins keep no states had other histories. It added 1.2, 1.8 and 2.6 s in the first three rows, mostly because no substitute began in one world, and at most 0.5 s in the others.
So keeping those states has no measured gain in time. In one of six worlds with twins it saved decoding 28 records.

Eight real nodes ran on one busy machine with capped links, and one node's flushes stalled for 5 s. Each figure is one run. The machine's load moved a calm cycle by 2 s or more, so the gap is the better figure.

| the stall | shares | 7eddf217's rules: the longest gap, s | a cycle's iterations, less the calm one's before it, s | now: the longest gap, s | the same difference, s |
|---|---|---|---|---|---|
| from commit 24 | 8 | 5.7, 5.1 | 3.9, -1.8 | 1.9 | -0.7 |
| from commit 46 | 4 | 4.6 | 3.7 | 1.6 | -0.3 |
| from commit 24, on the leader, with its log | 4 | | | 0.7 | 1.2 |

Each old run had a takeover, and no new one did.

**Fifty machines** then ran a forecast day in 24.3, 24.6, 27.4, 26.2 and 26.2 s, with changes to the planner and the coding too. So that does not measure substitutes alone, and no stall that day was much over 2 s.
They began 13 times. Ten of those were in the last two iterations, for disks that were only busy, and which finished no later than their substitutes would have. That added about 0.1, 0.8 and 1.4 GB to three cycles.
In a later run of three cycles they began 14 times, ten of them in a first iteration, whose 1.5 GB take a sound disk 2 s. Copies in the first eight iterations rose from about 4 GB to 13 and 14, and those cycles took 28.0 and 26.4 s against 24.6 and 27.4.
**So the age of a write does not tell a stalled disk from a busy one.** Substitutes now begin only if the present flush has taken 0.4 s longer than its bytes would at 400 MB/s. They go on while any write is late.
A plain higher threshold would have added its difference to every real stall at a cycle's end. The figures above are from before that rule.

## Wrong guesses

- **That memory would bound a disk's backlog.** With tiny records, 2,000 writes queued behind a slow disk. So commits also stay within 40 iterations of it.
- **That the usual test of slowness would still find the disk.** It compares a disk's busy time with the others', and had relied on those going idle. With substitutes they stay busy, and a disk that took 20 s over each flush was never found slow.
  Time with substitutes now counts as lost at a fixed rate.
- **That the node's speed would stay.** Its disk was its busiest resource, so on the 50 machines one fell from 100% to 80 in a stall of 3 s, and in a scenario to between 61 and 76. A period with substitutes now gives no sample.

## What is left

- A step that needs the stalled disk still waits for the takeover: one that reads its block, or first rewrites an anchor. In one simulated world no substitute began in the first iteration, probably for that reason.
- A stall that begins in the very last iteration costs about a second, for the detection and a whole copy.
- Where iterations take under 0.15 s, twins have overwritten the cells before they are told to keep them, and decode their chains.
