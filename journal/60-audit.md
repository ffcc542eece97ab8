# The audit from outside

The engine's own fault tests were written by people who knew how it works, so they share its blind
spots. `tests/audit` was written from the documents and `--help` alone, without reading the engine,
the Python client or those tests. It speaks plain HTTP, and uses the package only to compile the storm
model. Its NumPy arithmetic gives the digests of `tests/vectors`.

    make audit ARGS="--seed 1 --duration-s 300 --nodes 6"
    make audit ARGS="--urls URL... --token-file F --ca ca.pem"    # someone else runs and faults it
    make audit ARGS="--check FOLDER/record.jsonl"

Four senders, four readers, a forker, a tagger, and a runner and a prober for each node record every
request and answer. The grid is 6 x 96 x 128, loaded as 48 blocks, with a retention of 60. A seed
fixes the data and the nemesis's dice, but not the timing, so the record is the evidence.

## The promises, and how each was attacked

Numbers in brackets are those of `docs/guarantees.md`, which the README and the design repeat.
"Checks" are summed over the runs below. There was no violation in any row.

| promise | attack, and what is required | checks |
|---|---|---|
| A commit is never lost or changed, and is readable for its retention or while tagged (1) | Disks are wiped, rolled back and damaged. An iteration has one digest, never answers 404, and answers 410 only past its retention. At the end all kept and tagged ones are read | 213,503 |
| Reads are whole commits with the reference's bits (2); flipped bits are never served | Whole grids, windows and Zarr chunks, new and recomputed, at every node, against the auditor's arithmetic | 68,657 |
| Exactly once; wholly in or out; a resend gets the first answer or a conflict (3) | Resends, one id raced at two nodes, equal content under two ids, a NaN row, batches given up unanswered. Each commit's `count` must be the live rows | 322,454 |
| An acknowledged batch is durable, and in the first iteration not yet opened (4) | It is in every later history. `first_iteration` is above every commit seen before it was sent, and at most one above the highest `until`; sequences follow real time | 179,495 |
| A minority neither acknowledges nor names the newest commit (5) | Cut-off nodes, and a lone survivor, are questioned four times a second | 3,126 |
| Work resumes with no operator, and goes on while a majority can talk (5) | A `lasting_` fault is healed only after a new batch has had ten commits. Health, voters and copies must return within 180 s, and no node may exit | 686 |
| A node back with an old, empty or damaged disk catches up before it votes or answers (6) | Its answers meet all the other rows and name no commit older than its start. An old disk is offered the deciding vote beside voters that missed what it forgot | 101,968 |
| `GET` of a simulation and `pin` are linearizable (`docs/http.md`) | Never behind a commit, `until` or tag seen before | 148,200 |
| Nothing beyond the highest `until` is opened | Every answer that shows a commit | 264,600 |
| A fork goes on from its commit with the other live batches | Forks of new and superseded commits, without some batches, against the arithmetic | 1,344 |
| Errors are the documented ones | No 500, and no 4xx that the request did not earn | 52,968 |

The checker can fail: `test_audit.py` doctors a record in 14 ways, and requires the right promise to
break each time. The fork row was doctored by hand, in two ways.

## Results

On a 32-core VM that was very busy (load average 100 to 230), with 3 to 9 nodes, for 200 to 330 s a
seed. The nemesis grew between rounds, and some seeds drew from a part of it.

| commit audited | seeds | faults | requests | batches acknowledged | commits | violations |
|---|---|---|---|---|---|---|
| about 1e2688f | 1-5 | 142 | 72,455 | 11,433 | 5,956 | 0 |
| e1e780b | 11-17, 21-27 | 396 | 259,386 | 40,566 | 21,411 | 0 |
| 4895abf | 31-36, 41-43 | 159 | 171,272 | 25,614 | 14,449 | 0 |

Of the 697 faults, 116 were kills, 31 orderly stops, 71 pauses, 165 cuts, 109 wipes (28 of two disks
at once, and 17 lasting ones of one or two), 92 roll-backs, 41 flipped bits, 66 full disks and 6
foreign disks. The leader was among the victims 464 times; some faults strike more than once.

## After the last fixes

| commit | where | faults | requests | commits | violations |
|---|---|---|---|---|---|
| 717d68c | one box, seed 895703 | 41 | 30,971 | 4,003 | 0 |
| 717d68c | eight machines, seed 79341, with `--urls` | 11 power cuts (one of them with a wipe, eight of them together), 2 partitions, 1 pause | 20,042 | 3,532 | 0 |
| a3ccec0, whose node differs only by f2ab45f | one box, seed 153991 | 40 | 31,153 | 5,475 | 0 |

On one box that is `make audit ARGS="--duration-s 300"`. The auditor knows nothing of faults that others
inflict, so on separate machines it cannot judge a minority's answers, or a stale disk's.

Small parcels are now repaired 32 at a time (44d660c); the slow repair below was not timed again.

## What it found

- **Another cluster's disk** (seed 9, at about edd2ca5; not in the table). The documents said that a node
  joins whatever its disk holds. In fact it exits, and the run failed. Refusing protects the other
  cluster's data, so the documents changed (4895abf). The audit now requires that the node refuses,
  leaves every file as it was, and joins once its folder is empty. Seed 9 passes that.
- **Repair is slow when batches are many and small.** After two disks of six were wiped, 1,655 lacking
  copies took 63 s, though a batch here is under 15 kB. The longest wait for a whole cluster was 95 s.
  No promise names a time, but until then the next loss is not survived.
- **With two nodes of five killed, commits once stood for 11 s** (seed 12), about the 10 s after
  which repair starts. That is within the promise too.

A mistake of the auditor's own: stalls of 12 s under pauses looked like the engine's, but both runners
were waiting on the paused node, and the cluster was idle. From seed 31 on each node has a runner.

## Not checked

- That a commit is *flushed*, and on *two* machines. A kill keeps the page cache, and a block lost with
  its only copy would be recomputed unseen. Power cuts need `--urls` on separate machines.
- Clocks that jump, flushes that fail, and back-pressure. A full disk here is a small `--disk`, under
  which nodes went on acknowledging for some seconds, so the refusal of new work is not required.
- Rebalancing of a large grid, other models, a model's failure, leases, backups, the Python client's
  failover, and all of `SECURITY.md`.
- A vote is seen only by its effects: a lost commit, batch or tag.
