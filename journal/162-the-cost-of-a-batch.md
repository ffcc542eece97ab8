# 162. A batch's cost was in fresh memory, not in sorting

Status: current

**Problem.** On 16 one-core VMs, each client sent 20 to 30 MB/s over a link that carries about 100.

We expected sorting and encryption to lead the profile. `perf record -a` during ingest, on a machine with a
client and a node, showed page faults. These VMs return freed pages to their host, so every new buffer is
faulted in twice. Shares of all samples, of which a third were idle:

| clearing new pages for | share | change |
|---|---|---|
| the client's copy of the table, as an Arrow stream | 7.2% | the columns are sent from where they are (7995e95) |
| reading a parcel back, just after writing it | 4.9% | holders keep it in memory for 3 s (a7c8fee) |
| the page cache, when writing it | 4.0% | none here; the store has since moved to direct writes |
| the decoder's process | 3.0% | it streams its rows out, and so holds one copy (e8f2912) |
| for comparison: the client's encryption | 3.7% | |
| and the node's sorting and selecting | 1.2% | |

Afterwards the client's line was 1.6%, reading had left the profile, and all the decoder's system time was 1%.
Sending 96 MB to a local cluster, without TLS, now takes a client 0.1 s of processor time.

**Eight batches in flight, not four.** A batch spends most of its time being decoded, sorted and copied, while
the client's link is idle. In the simulator at full size, eight take 14.2 s where four take 16.3
([journal 161](161-prefetching-a-cycle.md)). `ingest` also used to wait for its oldest batch before it sent
another, so one slow node stopped the client. It now runs ahead by up to four batches a thread.

## What did not pay, or cost nothing

- **A radix sort.** On a busy 32-core Xeon VM, `radsort` took 27 ns a row for a batch of 250,000, against the
  standard library's 28. For a block's 40,000 rows it took 11 ns against 23. That would save 0.05 s of processor
  time in a stand-in cycle, so we kept the standard sort.
- **The check of ids against the archive** runs beside the upload. We did not time it alone, but second
  and third cycles, which have an archive, ingest faster than the first, which has none.
- **The cross-check** keeps rows from a new model's first batches, and runs once for each model, in the first
  `run`. The benchmark's clients open the simulation by name, so they do not run it.
