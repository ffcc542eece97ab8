# 8301. Cheaper rows, and one cached copy of a parcel

Status: current

**Problem.** A starved client's machine ends a cycle's ingest ([8300](8300-what-limits-ingest.md)), and it is limited by its processors.
A holder's largest cost was the search for rows. Each of a request's 95 areas was searched for by itself, and scanned leaves of up to 128 rows in all its neighbours.

## What each change gained

These are `perf`'s ms in one ingest, on twelve AMD machines of family 25 with 96 shares. The two columns are from different machines.
Code that did not change, the coding of rows, took 0.9 times as long on the second client's machine, and 1.4 times as long on the second holder.

| machine | stage | before | after | the change |
|---|---|---|---|---|
| a client's | casting columns | 572 | 231 | a column is checked in one pass on vectors, and then copied with no branch |
| a client's | keys and sorting a parcel | 1,457 | 997 | a short way to the nearest cell for `f4`; gaps are sorted last and cut off |
| a client's | sorting a block's rows | 495 | 295 | the same short way |
| a holder | searching and selecting | 840 | 687 | one descent for all areas, which copies runs of rows |

Allowing for its machine, the search takes about 0.6 of what it did. We had estimated a quarter, and have not found out where the rest goes.
In the threads' own counters, a client's machine spent 4.2 s in jobs and decoders before, and 3.4 s after. Tunnels, TLS and pipes take 5 s more, and are unchanged.

Small batches are no slower. On four cores of a very busy Ice Lake Xeon, `--nodes 4 --shares 1 --scenario small-batches` acknowledged 326 batches a second before and 328 after, in one run each.

## Memory

All three holders indexed a parcel, since each served itself, and kept it for 20 s. That is 21 bytes for each cell of the storm.
Now only the first holder keeps it once the first iteration is committed, which is 7 bytes. That copy gives way to any other value.
Parcels under 1 MiB stay on all their holders. We first dropped those too, and one seed of `repair_leaves_most_of_the_time_to_a_run` then failed.

Dropping that one too was not tried. Every block that moves within a cycle asks for rows of all parcels, and blocks moved every second in the day of [8000](8000-where-a-full-cycles-time-goes.md).
Each move would read all parcels from the disks again.

A holder serves itself only from a parcel that is small or that it has indexed, or for its first fetch among up to 32 members. An index costs about 8 ns a row, and a fetched row about 400 ns, half of it on each machine.
A node needs 1.35 rows in N, so on its own machine the two are equal at about 33 members. That is counted, and not measured.

## Not built

| idea | estimate |
|---|---|
| Parcels coded on the disk | 0.1 of about 1 µs a row, and a second stored form |
| A row that reaches two blocks of one node is sent once | 2% of ingest's bytes |
| Sorting before the last batch, and merging afterwards | 0.15 s of a cycle, for more processor time during ingest |
| Shared memory in place of the decoder's pipes | 0.8 s on a client's machine. The decoder could then change rows that have been checked |
