# 1582. Several disks are striped, and fail together

Status: current

**Problem.** One thread copied each 4 MiB of records, checksummed it, and then waited for one disk. That limited a node to
about 21 cores.

## The pipeline

On a node with I/O threads, a second thread fills the next buffer while the writer waits for the disk. Only the writer
writes and flushes, so errors and receipts are as they were. `churn FOLDER 1 100` wrote 0.81, 1.35 and 0.86 GB/s without it, and
in turn 1.05, 1.30 and 1.06 with it. The VM's disk was shared with other work, so that gain is within the noise.

The copy itself stays. Direct writes need aligned huge pages ([entry 170](170-direct-writes.md)), and a header before each fragment.

## Several disks

| option | |
|---|---|
| A store on each disk | A lost disk loses only its own records. But a chain's records could be flushed out of order, and one old disk could bring back records of an earlier epoch beside a current `epochs` file |
| **One store on a striped disk** | The store, its order of writes and its recovery do not change. A lost disk costs all the node's records, which the cluster has elsewhere |

Stripes have 512 KiB. Each disk is written and flushed by one thread, and a flush succeeds only if all do.

An old folder is safe because it is old as a whole. So the parts must be of one age. Every flush gives each part's label the
same new generation, in one of two pages, and reads it back. After any crash or failed flush the parts have a generation in
common. A part that is missing, foreign or two flushes old has none. One that is a single flush old passes, as after a crash in
that flush, and the node lists only the records that verify.

A set that does not match is refused, and not emptied: the likeliest cause is a disk that was not mounted.

The speed of several disks was not measured, since the machine has one.
