# 222. Verify the archive's pages after joining

Status: current

**Problem.** The store has no index on disk. It finds its records by reading the whole file, at 0.5 s for each GB, and
nearly all of an old store is pages of batch ids. So a restart grew with age, and the [ageing run](126-the-ageing-run.md) failed.

## Options

Only the last was built.

| option | why not |
|---|---|
| Read only the headers of pages | 4 kB of each 64 kB, which still grows with age. |
| Join with nothing, and claim everything later | After a power cut no commit would have a holder, and runs would go back. |
| A second file for the archive | Two files that must be locked, guarded, backed up and restored together, and one budget to divide. |
| An index on disk | It must be kept in step with every write and release, and its loss would cost records. |
| **One page that says where the other records may be** | |

The *scan map* has a bit for each of 32,576 equal zones of the file. A bit is set, in the same flush, when a record that is not
*deferred* is first written to its zone. Bits are cleared whenever deferred records are written. A damaged or torn map means a
full scan, so it can cost time but no data. A record's label says whether it is deferred, since labels travel with copies.

A starting node reads the marked zones and joins. It then reads the rest, and claims the pages that verify. Until then it
neither lists nor serves them, so promise 6 is unchanged. It also writes nothing there, repairs nothing and does not leave. If a
write finds no other room, it finishes the scan first.

**Modules are not deferred**, though they are files too. Deferring all files was the first plan, and a run would then have waited for
the whole archive before it could compile its model.

## Costs

- After a restart of the whole cluster, a new batch waits for the holders of the ids to finish their scans. With
  [files spread over the cluster](221-files-page-by-page.md) that is a share of the archive, not all of it.
- While one node verifies, its files lack a copy, and others may start to make one. Surplus pages are released at a node's next start.
- A group that reaches a new zone writes one more page before its flush.

## The check

The ageing run starts each node alone, so that it cannot join, and takes the bytes read from `/proc/PID/io`. A count from the node
itself would not notice a scan that had been moved to the wrong place. Subtracting the size of the voter's log failed, because
the log is read more than once: 9.8 MB for a file of 4.5 MB. The log is now set aside for the measurement.

`PYTHONPATH=tests python -m ageing --scale 0.5`, on four cores that were also compiling:

| | 100,000 batches | 1,000,000 batches |
|---|---|---|
| bytes read before joining | 1,296,172 | 1,296,191 |
| a restart and one iteration, s | 1.25 | 1.60 |
| a join with an empty disk, ms | 28 | 35 |

**The time of a restart still grew by 28% in that run**, and the cause was not found. A join reads no store and grew almost as
much, so the load may explain it. So may the voter's log, or the five scans that share those cores with the first iteration.
