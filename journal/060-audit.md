# 60. The audit from outside

Status: current

The engine's own fault tests were written by people who knew how it works, so they share its blind
spots. `tests/audit` was written from the documents and `--help` alone, without reading the engine,
the Python client or those tests. It speaks plain HTTP, and uses the package only to compile the
storm model. Its own arithmetic gives the digests of `tests/vectors`.

    make audit ARGS="--seed 1 --duration-s 300 --scenario storm"
    make audit ARGS="--urls URL... --token-file F --ca ca.pem"    # someone else runs and faults it
    make audit ARGS="--check FOLDER/record.jsonl"

Senders, readers, a forker, a tagger, a revoker, leaseholders, and a runner and a prober for each
of up to 12 nodes record every request and answer, while up to 37 kinds of fault are dealt like
cards. A seed fixes the data and the dice, but not the timing, so the record is the evidence.

| scenario | nodes | grid | what it adds |
|---|---|---|---|
| `small` | 6 | 6 x 96 x 128 | many small batches |
| `leases` | 6 | 4 x 32 x 48 | so much room that no lease may end early, and six leaseholders |
| `storm` | 8 | 8 x 192 x 256 | a dense disc that drifts and jumps, so blocks split and move |
| `tight` | 6 | the same | 50 MB disks, and readers who hoard leases |
| `large` | 128, on 64 labels | 16 x 256 x 384 | the plans and pacing of large clusters |

## The promises, and how each was attacked

Numbers in brackets are those of `docs/guarantees.md`, which the README and the design repeat.
"Checks" are those of the final audit on one box. None failed.

| promise | attack, and what is required | checks |
|---|---|---|
| A commit is never lost or changed, and is readable for its retention or while tagged (1). What was lost and can be recomputed is not waited for | Disks and whole machines are wiped, rolled back and damaged, and the newest commit is read before they return. An iteration has one digest, never answers 404, and answers 410 only past its retention. At the end all kept and tagged ones are read | 169,836 |
| Reads are whole commits with the reference's bits, through any rebalancing (2); flipped bits are never served; a piece of an initial state is durable once confirmed | Grids, windows and Zarr chunks, against the auditor's arithmetic: new, recomputed, not yet committed, and with `if_stored` before and after a release. Small simulations are loaded throughout, and no confirmed piece is sent again | 32,219 |
| Exactly once; wholly in or out; a resend gets the first answer or a conflict (3) | Resends, one id raced at two nodes, equal content under two ids, a NaN row, batches given up unanswered. Each commit's `count` must be the live rows | 208,850 |
| An acknowledged batch is durable, and in the first iteration not yet opened (4) | It is in every later history. `first_iteration` is above every commit seen before, and at most seven above the newest; sequences follow real time | 88,474 |
| A minority neither acknowledges nor names the newest commit (5) | Cut-off nodes, and a lone survivor, are questioned four times a second | 1,042 |
| A failed write is never trusted (4, 5) | Every write of every running node fails, by `RLIMIT_FSIZE`. No new batch may be acknowledged | 185 |
| Work resumes with no operator, and goes on while a majority can talk (5) | A `lasting_` fault is healed only after a new batch has had ten commits. Disks fail and work again with no restart. Nodes move, are removed and join. Health, voters and copies must return within 180 s, and no node may exit, or crash as it stops | 266 |
| A node back with an old, empty or damaged disk catches up before it votes or answers (6), and another cluster's disk is left alone | Its answers meet all the other rows and name no commit older than its start. An old disk is offered the deciding vote beside voters that missed what it forgot | 62,948 |
| `GET` of a simulation and `pin` are linearizable | Never behind a commit, `until`, tag, untag or token seen before | 86,459 |
| Nothing beyond the highest `until` is opened, and nothing after a `cancel` | Every answer that shows a commit | 132,683 |
| A fork goes on from its commit with the other live batches | Forks of new, superseded and failed runs, without some batches, against the arithmetic | 386 |
| A model's failure is an outcome | A batch overflows a total in a fork. That fork alone must stop, in that very iteration, and refuse batches | 560 |
| A revocation or a deletion holds at once | The token is tried at every node that clients use, and the simulation at one | 2,352 |
| A lease lasts a minute from each read, and ends with its last named reader and no sooner | Two readers, one of them at times nameless, hold a commit past its retention in a simulation that nobody else reads. One releases twice, together with a stranger's number. The other must get no 410 for up to 75 s of renewals, and no 200 after its own release | 387 |
| After a drain that ends with status 0, the disk may be discarded | Three nodes drain together and their disks are wiped, with and without a fourth disk destroyed at once | 36 |
| A node that responds cannot be removed, a silent one can, and one removed while it drains loses nothing | A draining node is paused or cut off, removed, and woken. If it then ends with status 0, its disk and two more are destroyed at once. A 409 is allowed for 30 s of silence; the last came after 3 s | 68 |
| Blocks cover each cell once | The plan is sampled every 2 s or so | 617 |
| Errors are the documented ones | No 500, no 4xx or 507 that the request did not earn, and a `kind` that goes with the status | 62,050 |

The checker can fail: `doctorings.py` falsifies a sound record in 55 ways, at least one for each
row, and `test_audit.py` requires the right complaint each time.

## The final audit: 09bc1cd

On 12 cores of a busy Xeon VM, up to seven runs at once, by `make audit ARGS="..."`, with new seeds.

| arguments | seed | faults | requests | batches | commits | violations |
|---|---|---|---|---|---|---|
| `--duration-s 480` | 193233 | 47 | 54,768 | 7,562 | 6,748 | 0 |
| `--scenario storm --duration-s 480` | 172438 | 28 | 50,080 | 8,130 | 5,129 | 0 |
| `--scenario tight --duration-s 480` | 33588 | 49 | 40,891 | 5,767 | 2,524 | 0 |
| `--scenario large --duration-s 600` | 178185 | 40 | 60,981 | 7,353 | 2,045 | 0 |
| `--scenario leases --duration-s 480` | 489424 | 55 | 59,579 | 7,360 | 7,446 | 0 |
| `--scenario leases --duration-s 150 --faults long_absence` | 469842 | 8 | 23,080 | 2,543 | 2,086 | 0 |
| in all | | 227 | 289,379 | 38,715 | 25,978 | 0 |

All 37 kinds of fault were dealt, though `storm` got through only 28. The leader was among the
victims 164 times. Seven nodes were removed while they drained; each came back and ended with
status 0. Earlier commits, newest first, of which the last four had 31 kinds and no `leases`:

| commit | runs | faults | requests | what failed |
|---|---|---|---|---|
| f635bcc | 6 | 317 | 368,939 | a lease, with its holders down |
| 8de880b | 3 | 68 | 77,792 | the same |
| e31e2df | 3 | 82 | 95,697 | |
| 300b344 | 8 | 186 | 188,126 | leases, after lost disks and after drains |
| 30b5d39 | 3 | 48 | 34,468 | |
| 746a5f1 | 5 | 177 | 137,084 | |
| c07f562 | 5 | 169 | 126,431 | |
| 395b7e3 | 7 | 246 | 203,124 | an empty block map |

## On separate machines

Seven one-core VMs and a client, over HTTPS, with `--urls`. Each row had a `storm` load and a
`leases` or `small` one at once. A power cut drops every write that was not flushed.

| commit | seeds | faults | requests | commits | violations |
|---|---|---|---|---|---|
| 09bc1cd | 616466, 373809 | 10 power cuts of all seven and 2 of one; 7 partitions of 14 s; 7 pauses | 44,469 | 2,796 | 0 |
| 09bc1cd | 313216, 830856 | 8 cuts of all seven: two with a disk rolled back, two with disks wiped (three in all), two with slow disks, one with every file system full; a one-way partition | 67,812 | 3,162 | 0 |
| f635bcc | 373635, 801631 | 11 cuts of all seven and 6 of one; 5 partitions; 8 pauses | 56,345 | 2,324 | 0 |

The auditor knows nothing of faults that others inflict. So their times were added to the records
of the first two rows afterwards, which were checked again. That judged 19,206 answers of returning
nodes and 129 questions to a minority. It also cleared seven complaints: each was a 409 for a leased
commit, during a partition or within 2 s of its end, which is allowed on one box too.

With every file system full, commits went on for 30 s, until the power cut. Then there were none,
and no node exited. Work resumed within about 6 s of space being freed.

Earlier, on eight machines, 395b7e3 and c07f562 passed 22 cuts of all eight, clocks that were off
by two days, and machines destroyed and replaced, in 160,232 requests.

## What it found

No read has ever had a wrong bit, and no commit within its retention, and no batch, was lost. The
first three findings concern a commit that is past its retention and that only a lease keeps.

- **A lease's lost copies are not made again**, nor counted in `lacking_copies` (seed 315964, at
  300b344). So two disks lost one after the other ended a lease, where the documents promised two
  copies. The document changed, and not the engine (6d4f529).
- **A drain did not hand over a leased commit** (seed 660412, `--faults drain_many`, at 300b344).
  With no disk lost, 33 of 96 checks of leases failed. Since 8de880b a drain hands over a block's
  last copy, and that seed passes.
- **A leased commit answered 410 while its holders were only cut off**, and 200 once they were back
  (seed 494740, at 8de880b). Since 09bc1cd it answers 503. `long_absence` was added to aim at this:
  it showed it twice on f635bcc (seed 364674), where 309 mixed faults had not.
- **Tight disks wedged a simulation for good** (`tight`, seed 53602, at 8c32395). With two nodes
  down, a reader's replay and the head's recovery filled every disk. The replay outlived its reader,
  and the run stayed stuck with all six nodes back and no client. `large` (seed 49485) stalled
  likewise. No bit was wrong. Both seeds passed after the first fix, and
  [journal 71](071-a-lease-that-cost-nothing.md) has the others.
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
- It took the 409 for removing a node that has only just died as an error, and then allowed it for
  three minutes. Now the limit is 30 s, the node must leave the list, and a live one must get 409.
- It allowed a 507 for any request, a 404 on the first try to revoke, untag, delete, drain or
  remove, and any exit status after a signal. It did not look at `oldest`, at an acknowledgment's
  `rows`, at whether an untag took effect, or at an error's `kind`. All are checked now.
- Its full disks were restarts with `--disk 1MB`, which need not stop a node that has run for a
  while: eight such nodes made 84 commits of a 6 MB state in 6 s. Failing writes were added.
- Its first check of leases allowed no 409 from `if_stored`. But a commit whose holders are out of
  reach may be recomputed instead of waited for, so 409 is allowed during a fault and for 10 s more.
- A review found that allowance too wide, and the one for lost disks too: a drain excused a 409, and
  one disk could count as two. Both were narrowed, with doctored records that must fail. `leases` then
  ran again on 09bc1cd, for 270 s (seed 94223) and for 100 s of drains and removals alone (763514):
  50 faults, 54,303 requests, 278 checks of leases and no violation. A fault of one node still
  excuses a 409, though it takes two to hide a block.

## Not checked

- That a commit is on *two* machines. A block lost with its only copy would be recomputed unseen.
  Likewise a vote is seen only by its effects: a lost commit, batch or tag.
- In `large`, only links to 12 nodes can be cut, so no node is wholly cut off.
- Clusters of more than 128 nodes.
- A flush that fails after its writes succeeded, back-pressure, and that full disks refuse at once.
- That a lease lapses; and that one holds anywhere but in `leases`, or across faults of all disks.
- Priorities, backups, other models, periodic grids, the launchers, the Python client's failover
  and its releases, and all of `SECURITY.md` but revocation.
