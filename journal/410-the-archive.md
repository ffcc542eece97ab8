# The archive

Status: current

## The problem

Three losses had no remedy. A commit expired after its retention, so last week's analysis could not be read or forked. The loss of most
voters' disks lost every simulation. And the only backup that kept history needed the whole cluster to stop, and the same addresses to restore it.
An export kept one state, and lost the batch ids, so a restored forecast took in old files a second time.

Every commit is a pure function of an anchor and some batches. So a copy of those, with the digests, answers all three.

## The design

**The ledger fixes a stretch, and the nodes write it.** One command fixes which commits, batches and states the next stretch has, and divides it into parts of 16 MiB. Each
node derives its parts from its own replica, as it does its steps. The files are a function of the ledger, so a kill needs no undo, and a second writer of a file
does no harm. When all parts are reported, one node writes the manifest, and the watermark advances. Expiry changed in one line: `oldest_due` is at most the watermark.

**A restore is a state of a simulation.** The simulation is created at an archived anchor. The nodes load it with the ordinary `Load`, and add the inputs under
their original sequences, because ordered folds and random numbers depend on those. Old commit records and batch ids go through the log a stretch at a time, and the existing
compaction seals them. No client has to stay alive, and the history is served by the same code as before.

**An expired commit is read through a temporary simulation**, which is the same restore without the history. So leases, quotas, admission and priorities apply to it with no new rules.

The options were compared on paper, by what they add to the protocol.

| option | why not |
|---|---|
| a client that exports each cycle | Nothing could hold back expiry for it, one machine would carry 40 GB a cycle, and there is no route that gives a batch's rows |
| copying the stores' records | The format is private and changes with the codec, and a restore would need the old plan |
| restoring by sending all batches again from iteration 0 | A year of cycles would take about a year |
| restoring as a fork, with the old history read from the archive | Checking a new batch's id would need the archive, so its outage would stop the forecast |
| a replay of the live simulation for an expired commit | Expired parcels would have to come back into a simulation whose rules say that they are gone |
| checksums of all files in the manifest | Each part would have to send its list to the manifest's writer. A checksum inside each file needs no message, and the batch's fingerprint and the commit's digest catch a file that is in the wrong place |

## Histories that diverge

A cluster that is restored from a backup of its folders, or a rehearsal beside the real cluster, uses iteration numbers and stretch numbers again. So data files are
named by a hash of their values, manifests lie under the epoch that wrote them, and the catalog says which epoch wrote which numbers. Nothing is overwritten with other contents.

## What the first version got wrong

- Reports named a stretch by its number. After the archive was changed, a late report for stretch 0 of the old location would have counted for the new one. A stretch is now named
  by the entry that began it.
- A restore first made the archive read-only, so that a half-restored cluster would not write a catalog that lacks simulations. But a simulation that was already back could run, expire
  commits and leave a gap. The mode `Restoring` writes nothing and still holds back expiry.
- With the newest catalog deleted, a restore silently used an older cluster's. The marker file now has the newest rank.
- Temporary copies were deleted only by a timer. A loop over old commits would have kept hundreds, each with seven states of disk.
- Code that assumed that a loading simulation is at iteration 0 made a restored one with `keep_every` need 2^64 bytes of disk.

## What it costs

`python -m bench.archive --nodes 16 --cycles 6`, on 32 cores of an AMD EPYC, with the archive in a folder on the nodes' own disk. Each cycle archives a state of 323 MB and 3 million observations.
The cycles have no pause between them, which is the worst case. Four runs each, in turn:

| | a cycle, median | range | processor time of a whole run |
|---|---|---|---|
| no archive | 3.574 s | 3.551 to 3.592 | 632 s |
| every cycle archived | 3.664 s, 2.5% more | 3.624 to 3.713 | 642 s |

The last cycle was in the archive 0.6 to 0.8 s after its commit. It has not been measured on separate machines, or with S3, whose client also hashes and encrypts what it sends. Compression was not tried.

## What is not done

Each batch is a file, so a stream of tiny batches makes many files. Each fork stores its first state again. A restore logs one entry for each stretch of the history. The simulator runs the
watermark's commands but not a restore, which only the tests on real processes cover.
