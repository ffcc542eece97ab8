# 1740. One batch, stage by stage

Status: current

[1940](1940-a-client-on-a-starved-machine.md) replaces the choice of holders and the handling of late hops, and divides parcels among connections.

## The question for separate machines

At full size a client gets six batches a second acknowledged, with eight in flight. In which stages does a batch spend that second,
and what is left to do after the last acknowledgment? Links on one box have no round trip, cost no processor time, and do not limit
one connection. Twelve machines of eight cores with four clients have the full job's rows for each client.

## Where the time went

`STRATUS_LOG=stratus=info,ingest=debug` logs the stages. These are means in ms, from the second calm cycle with 96 shares.
Each column is one run. The first two shared their machines. The third had others, with less stolen time, so it flatters the gain.

| stage | before | packed bits, early passing, reused decoders | and radix sorts, and no fresh pages |
|---|---|---|---|
| the client's body arrives | 18 | 19 | 5 |
| the decoder packs it | 60 | 42 | 22 |
| hashing and sorting | 51 | 55 | 18 |
| three copies | 313 | 215 | 201 |
| the log | 38 | 41 | 57 |
| **a batch** | **480** | **372** | **303** |
| ingest, s | 5.9 | 4.3 | 3.1 |
| ingest of the first cycle, s | 7.7 | 7.0 | 3.8 |
| sorting after the last batch | 245 | 250 | 149 |

Eight batches in flight make ingest nine times a batch's latency. Half of the cores were idle, and no link was full.
The third column also has the client's native TLS, which explains its first row.

**Fresh pages were the largest cost, and we had not guessed it.** They took a third of the busy time, at 2.5 s a gigabyte. The task that
touches memory for the next states held every free page meanwhile, so even the I/O threads faulted, and with them every connection.
[1741](1741-touching-memory-before-a-cycle.md) has that part.

| change | what it did by itself |
|---|---|
| A holder passes on the coded body as it arrived, while it decodes and flushes | the second hop adds 84 ms, against 154 |
| Six parcels share the gateway's link, not three, on the lane that has several connections | a parcel waits 1 ms for its turn, against 16 |
| Frame-of-reference bit packing replaces Zstandard on byte planes | coding 15 ms against 29, decoding 12 against 24, and 26.3 bytes a row against 26.7 |
| A decoder is kept for more large tables, if memory is ample | 39 ms against 57 |
| Rows are selected by comparing keys, and sorted by radix with their cache misses overlapped | not timed apart from the pages |

## The floor

Plain TCP between those machines carried messages of 6.6 MB, from four senders to the eight others.

| messages in flight from a sender | MB/s | ms a message |
|---|---|---|
| one, with BBR, the machines' default | 113 to 141 | 47 to 59 |
| six, with BBR | 347 to 479 | 81 to 110 |
| six, with CUBIC | 258 to 359 | 106 to 149 |
| six, each divided among four connections | 287 to 454 | 85 to 136 |

So a client's 475 MB need at least 1.2 s, and a loaded hop takes about 100 ms, as ours do. We had suspected BBR's window. Neither another
congestion control nor striping helps, so neither was built.

## A slow node on a client's machine

In a forecast day whose slow node shared its machine with a client, ingest took 6.5 s and then 4.1 s. The other clients took 4.5 and 3.4 s.
The leader knew of the node after 1.1 s, but its client first hedged after 1.8 s, and left it after 2.9 s. That first hedge now comes after 0.6 s.
On other machines that client then took 4.7 and 3.6 s. That run's first ingest still took 7.7 s, because another client's VM lost half of its
cores to its host.

## Fifty machines

With the third column's code, a forecast day's ingests took 6.4, 4.3, 4.6, 4.8 and 3.9 s, against 10.8 to 15.6 s. First iterations took 1.0 to 1.4 s.

- **A few slow hops set the end.** The median client took about 3.5 s. Hops to the worst nodes averaged 0.5 to 0.8 s, and those nodes got a full
  share, because a gateway forgot them after 3 s and waited 1.6 s for each hop. Now a hop is given up after twice the usual time and 0.25 s,
  and its node is avoided for 10 s. That was not timed on separate machines.
- **Moves halve the rate for half a second.** Three quarters of the assignments changed in each cycle. The first cycle adopted three plans.
- **The machines without clients are near their limit,** with about 280 MB/s each way. So sparing the clients may no longer pay.
- The log takes 40 ms of a batch's 350, with one entry in flight.
