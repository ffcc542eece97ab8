# 60. The audit from outside

The engine's own fault tests were written by people who knew how it works, so they share its blind
spots. `tests/audit` was written from the documents and `--help` alone, without reading the engine,
the Python client or those tests. It speaks plain HTTP, and uses the package only to compile the
storm model. Its own arithmetic gives the digests of `tests/vectors`.

    make audit ARGS="--seed 1 --duration-s 300 --scenario storm"
    make audit ARGS="--urls URL... --token-file F --ca ca.pem"    # someone else runs and faults it
    make audit ARGS="--check FOLDER/record.jsonl"

Senders, readers, a forker, a tagger, a revoker, and a runner and a prober for each of up to 12
nodes record every request and answer, while up to 31 kinds of fault are dealt like cards. A seed
fixes the data and the dice, but not the timing, so the record is the evidence.

| scenario | nodes | grid | what it adds |
|---|---|---|---|
| `small` | 6 | 6 x 96 x 128 | many small batches |
| `storm` | 8 | 8 x 192 x 256 | a dense disc that drifts and jumps, so blocks split and move |
| `tight` | 6 | the same | 50 MB disks, and readers who hoard leases |
| `large` | 128, on 64 labels | 16 x 256 x 384 | the plans and pacing of large clusters |

## The promises, and how each was attacked

Numbers in brackets are those of `docs/guarantees.md`, which the README and the design repeat.
"Checks" are those of the full audit of 746a5f1. None failed.

| promise | attack, and what is required | checks |
|---|---|---|
| A commit is never lost or changed, and is readable for its retention or while tagged (1) | Disks and whole machines are wiped, rolled back and damaged. An iteration has one digest, never answers 404, and answers 410 only past its retention. At the end all kept and tagged ones are read | 58,715 |
| Reads are whole commits with the reference's bits, through any rebalancing (2); flipped bits are never served | Grids, windows and Zarr chunks, new and recomputed, against the auditor's arithmetic | 16,031 |
| Exactly once; wholly in or out; a resend gets the first answer or a conflict (3) | Resends, one id raced at two nodes, equal content under two ids, a NaN row, batches given up unanswered. Each commit's `count` must be the live rows | 97,487 |
| An acknowledged batch is durable, and in the first iteration not yet opened (4) | It is in every later history. `first_iteration` is above every commit seen before, and at most seven above the newest; sequences follow real time | 48,562 |
| A minority neither acknowledges nor names the newest commit (5) | Cut-off nodes, and a lone survivor, are questioned four times a second | 632 |
| Work resumes with no operator, and goes on while a majority can talk (5) | A `lasting_` fault is healed only after a new batch has had ten commits. Nodes move, are removed and join. Health, voters and copies must return within 180 s, and no node may exit | 169 |
| A node back with an old, empty or damaged disk catches up before it votes or answers (6), and another cluster's disk is left alone | Its answers meet all the other rows and name no commit older than its start. An old disk is offered the deciding vote beside voters that missed what it forgot | 16,224 |
| `GET` of a simulation and `pin` are linearizable | Never behind a commit, `until`, tag or token seen before | 36,204 |
| Nothing beyond the highest `until` is opened | Every answer that shows a commit | 68,141 |
| A fork goes on from its commit with the other live batches | Forks of new, superseded and failed runs, without some batches, against the arithmetic | 341 |
| A model's failure is an outcome | A batch overflows a total in a fork. That fork alone must stop, in that very iteration, and refuse batches | 495 |
| A revocation or a deletion holds at once | The token is tried at every node that clients use, and the simulation at one | 1,127 |
| After a drain that ends with status 0, the disk may be discarded | Three nodes drain together, their disks are wiped, and a fourth disk is destroyed at once | 12 |
| Blocks cover each cell once | The plan is sampled every 2 s or so | 385 |
| Errors are the documented ones | No 500, and no 4xx that the request did not earn | 15,955 |

The checker can fail: `doctorings.py` falsifies a sound record in 39 ways, at least one for each
row, and `test_audit.py` requires the right complaint each time.

## The last commit audited: 30b5d39

One fix followed the full audit below: a removal is no longer taken for the end of a drain. Three
shorter runs repeated the check on it, side by side on a busy 32-core Xeon VM, with new seeds.

| arguments | seed | faults | requests | batches | commits | violations |
|---|---|---|---|---|---|---|
| `--duration-s 100` | 803852 | 18 | 12,208 | 1,935 | 2,339 | 0 |
| `--duration-s 100 --scenario storm` | 989442 | 11 | 11,378 | 1,941 | 1,334 | 0 |
| `--duration-s 100 --faults drain shrink_and_grow move replace_machine pause stutter lasting_pause` | 932565 | 19 | 10,882 | 1,803 | 2,323 | 0 |
| in all | | 48 | 34,468 | 5,679 | 5,996 | 0 |

Every promise was checked in at least one run. Nine drains were awaited, and all ended with status
0. Four dead machines were removed and replaced. No fault removes a node *while* it drains, so these
runs look for regressions and do not exercise the race itself, which is in
[journal 22](22-simulating-the-protocol.md). `tight`, `large` and separate machines were not repeated.

## The full audit: 746a5f1

On a 32-core Xeon VM with other work on it, by `make audit ARGS="..."`, with new seeds.

| arguments | seed | faults | requests | batches | commits | violations |
|---|---|---|---|---|---|---|
| `--duration-s 360` | 228330 | 49 | 36,523 | 5,835 | 6,779 | 0 |
| `--scenario storm --duration-s 200` | 324488 | 26 | 23,640 | 3,720 | 3,557 | 0 |
| `--scenario tight --duration-s 300` | 436377 | 37 | 25,557 | 3,550 | 2,878 | 0 |
| `--scenario large --duration-s 130` | 19962 | 10 | 14,527 | 1,858 | 709 | 0 |
| `--nodes 4 --duration-s 330`, the three full-disk faults | 327555 | 55 | 36,837 | 6,134 | 7,101 | 0 |
| in all | | 177 | 137,084 | 21,097 | 21,024 | 0 |

The leader was among the victims 105 times. Samples of the plans show 9,638 blocks made by a
split or a merge, and 3,265 moved. All four scenarios were also run on the two commits before:

| commit | runs | faults | requests | batches | commits | violations |
|---|---|---|---|---|---|---|
| c07f562 | 5 | 169 | 126,431 | 17,332 | 16,517 | 0 |
| 395b7e3 | 7 | 246 | 203,124 | 26,328 | 24,041 | 2 |

The two violations are the empty block map, below.

## On separate machines

Eight one-core EPYC VMs and a client, with `--urls`. A power cut drops every write that was not
flushed. The first two rows each had a `small` and a `storm` load at once, and the third a `storm`.
**These runs precede 746a5f1**, which only ends a node's probation when a third copy needs it, and
30b5d39.

| commit | faults | requests | commits | violations |
|---|---|---|---|---|
| 395b7e3 | 14 power cuts of all eight and 6 of one; 10 partitions, 8 of them one-way; 10 pauses | 53,235 | 3,128 | 0 |
| 395b7e3 | 5 cuts of all eight, two of them with slow disks; four clocks off by two days, either way; a machine destroyed and replaced | 79,153 | 6,168 | 0 |
| c07f562 | 3 cuts of all eight and 1 of one; 2 disks rolled back and 3 wiped (one and two of those during a cut); 2 partitions; a pause; a machine destroyed and replaced | 27,844 | 2,885 | 0 |

The auditor knows nothing of faults that others inflict. So the times of the two-way partitions and
of the bad disks were added to two records afterwards, which were checked again. That judged 13,387
answers of returning nodes, but only 9 questions to a minority.

## What it found

- **Tight disks wedged a simulation for good** (`tight`, seed 53602, at 8c32395). With two nodes
  down, a reader's replay and the head's recovery filled every disk. The replay outlived its reader,
  and the run stayed stuck with all six nodes back and no client. `large` (seed 49485) stalled
  likewise. No bit was wrong. Both seeds passed after the first fix, and
  [journal 71](71-a-lease-that-cost-nothing.md) has the others.
- **A new leader answered `blocks` with an empty list** (`--nodes 3`, seed 392848, at 395b7e3).
  c07f562 fixed it, and that seed then passed.
- **Tight disks can still be very slow.** With two of six nodes down, seed 4242 made no commit for
  80 s (395b7e3). No promise names a time.
- **`lacking_copies` is seldom 0 on a saturated cluster** that keeps making anchors, tags and forks.
  The guarantees ask for a 0 before the next disk is lost, so it has to be polled.
- **Another cluster's disk** is refused, where the documents said that the node joins. Refusing
  protects that data, so the documents changed (4895abf).

It missed the livelock that 746a5f1 fixes, which `make test` found.

## Where the auditor was wrong

- It took any 410 for a hang while it waited for progress (seed 937573). On tight disks a read can
  wait until its commit is past the retention. Now `tight` alone reads the newest commit again, and
  each such 410 is still held against the retention. A review refused a looser first correction.
- In `tight` it asked for progress after three drains and a lost disk (seed 609303). The two nodes
  left have room for 16 states, and `docs/operations.md` asks for about 21, so refusing work is
  right. Progress is now required there once the nodes are back, and elsewhere both before and
  after.
- It took the 409 for removing a node that has only just died as an error. It now asks again, and
  `docs/http.md` lists that answer.

## Not checked

- That a commit is on *two* machines. A block lost with its only copy would be recomputed unseen.
  Likewise a vote is seen only by its effects: a lost commit, batch or tag.
- In `large`, only links to 12 nodes can be cut, so no node is wholly cut off.
- Clusters of more than 128 nodes.
- Flushes that fail, back-pressure, and that full disks refuse work at once.
- How long a lease lasts, `cancel`, priorities, backups, other models, periodic grids, the
  launchers, the Python client's failover, and all of `SECURITY.md` but revocation.
