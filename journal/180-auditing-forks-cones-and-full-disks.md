# 180. Auditing forks, cones and full disks

Status: current

Since [journal 60](060-audit.md), batch ids moved to an archive, lost blocks and small windows are
computed from cones, `cancel` drops open iterations, the retention can change, and the store writes
directly. The audit sent no old id to a fork, never ran after a cancel, and had grids too small for a
cone. So it could not have seen a mistake in most of that.

## What was added

In the scenario `families`, three owners each work in cycles on a simulation and its forks. An owner
sends every batch until it is answered, and forks only between sends. The record then fixes which
batches each fork has, and the checker need not believe the cluster's history.

| promise | attack |
|---|---|
| An id counts once, for life and in forks | Ids from any member of the family go to any other, with the same or other values. Each must get its first answer, a conflict or a new sequence, as the forks' options imply |
| Reads have the reference's bits | Windows of up to 8 x 8 cells of superseded commits. Up to 96,000 rows come before a run, and more during it |
| A cancel holds, and a batch is in the next iteration to start | Up to three rounds of cancel, batches, perhaps a fork, and run, in one cycle |
| A commit is readable for its retention | The retention moves among 0, 10, 100 and for ever |

Three faults are new: an old and an empty voter at once, folders deleted under running nodes, and new
nodes on the machines of two that are down.

## The final audit: the engine of 2d355c2

By `make audit ARGS="..."`, on an 8-core VM and a busy 32-core Xeon VM. No promise was broken.

| arguments | seed | faults | requests |
|---|---|---|---|
| `--duration-s 330` | 513149 | 46 | 39,974 |
| `--scenario tight --duration-s 270` | 775754 | 31 | 29,860 |
| `--scenario families --duration-s 240`, with six kinds of lost disk and absence | 326998 | 9 | 36,914 |
| `families` and `storm` at once, with `--urls` of eight one-core VMs | 446218, 767129 | 7 power cuts | 54,679 |

Five of the cuts took all eight machines, once with two disks wiped and once with every file system
full. One took three machines, and one a single machine. Earlier commits passed 127 faults and 15 power
cuts, in 233,349 requests. **These VMs keep direct writes through a power cut.** So they test the log's
flushes and recovery, but would not notice a missing flush of records. Only the simulated disk does.

The auditor's arithmetic knows only the storm model. So a one-off script ran three other models
(`Ordered`; `Min`, `Max` and a decimal quantum; stencils) on periodic grids of one to three dimensions,
against `stratus.reference`. It paused nodes 155 times, and destroyed both holders of a block in mid-run
17 times. All 612 reads were right.

## What it found

The mixed faults found nothing. Both defects needed a directed sequence: six nodes with 18 MB each, a
3.2 MB state that does not compress, and `retention=None`, run until it pauses for space.

- **A paused run went before readers.** After two disks were replaced, repair filled some others. The
  head then had precedence, though it could not go on, and no replay started. A read of a retained
  commit got no answer in 230 s. Since 7a62dcf it takes 0 to 6 s.
- **Surplus copies were never dropped.** A node that was down for over 10 s kept its copies beside those
  that repair had made. Four such absences took the stored bytes from 63 MB to 86, none of it
  reserved. After two nodes were away together, two reads took 91 and 112 s. Since 2d355c2 a node drops such
  copies before it joins: 67 MB, and 7 and 6 s. At that moment the ledger does not count on them. Trimming
  the fullest holder instead would balance the disks better, but would have to withdraw a promise.

Left as they are:

- **Copies are not moved off full disks**, and plans ignore free space. With two machines destroyed and
  three added, a replay of 30 iterations took 106 s, since the old nodes kept filling and recovering.
  The guarantees now say so. `stratus status` meanwhile says "the commit is being logged", which is wrong.
- **A late `set_retention` can undo a later one.** It waits in a paused node, and is carried out if its
  connection is still open: six times of six, and never once closed. The Python client closes it. The
  reference and the HTTP page now say so.
