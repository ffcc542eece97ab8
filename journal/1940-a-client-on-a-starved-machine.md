# 1940. A client on a starved machine

Status: current

**Problem.** At full size, ingest waited 6.8 and 11.4 s for a client whose VM had lost half of its cores ([1861](1861-fifty-machines-again.md)).
We guessed that its node's sorting and coding were the cause, and that the client should use other gateways. The logs showed something else.

- Copies took 880 of that client's 1,150 ms a batch. Its one hedge to another gateway took 1.9 s to arrive.
- A late hop was dropped, and the gateway sent both copies itself. It was then the parcel's first holder, so it served the rows too.
  **The slow link carried up to four times the bytes because it was slow.**
- Hops to the five slowest holders averaged 300 to 430 ms, against 100. Each gateway had to find them by waiting for them.

## The question for separate machines

A starved VM sent 11 MB/s on each of six connections, and 215 MB/s when it had dozens. Is that limit the congestion window, the socket's queue or the tunnel,
and do the changes that follow shorten ingest? Only such VMs have stolen time and tunnels. Twelve with four clients have the full job's rows for each client.

A last turn asks whether hedged requests for rows stay rare on such links in a forecast day, and whether a client on a busy machine gains by sending half of its batches elsewhere.

| plain TCP, six messages of 6.6 MB in flight | MB/s, the slowest and fastest of 12 senders |
|---|---|
| BBR, with the node's short socket queue | 409 to 742 |
| a queue of any length | 355 to 819 |
| CUBIC | 367 to 769 |
| each message divided among four connections | 491 to 1,022 |

Dividing helped every sender, unlike in [1740](1740-one-batch-stage-by-stage.md). None of these VMs was as starved as that client's, so its limit is not proved.

## Decision

1. A parcel travels in eight parts, and a holder passes each on as it arrives. A node may have 24 busy bulk connections, where it had eight.
   In a switch's shared queue, that makes votes wait longer ([1581](1581-votes-beside-data.md)).
2. The gateway probes five nodes, and takes the first two that answer.
3. A late chain goes on beside a second one, which starts at a holder if there is one. Only two parcels at a time cross the gateway's link again.
4. The last holder serves the rows. Machines that send batches are asked last, for rows and for moved blocks.
5. The last few requests for rows are hedged at other holders, and so is a request to a block's previous runner.
6. A runner that has all its blocks to fetch gets no parcels. It answers probes promptly, and had been given a full share. This was not timed.

## Results

Seconds of ingest for 96 shares, in consecutive cycles. To save machine time, the benchmark was edited to run six iterations a cycle, and to send each table under five ids.
These runs checked no answer. The two builds of a row shared their machines, but did not alternate. The first two rows lack rule 5.

| | 223f3884 | after |
|---|---|---|
| calm | 5.9, 3.5, 4.0 | 3.2, 3.2, 2.8 |
| 60 ms of delay on one client's machine | 5.5, 5.0, 5.7 | 6.0, 4.8, 5.4 |
| 16 busy loops on one client's machine | 7.2, 4.4, 4.1, 4.2 | 5.3, 3.5, 3.7, 3.7 |
| the same, with half of its batches sent to other gateways | | 3.7, 3.6, 3.4 |

Other gateways gained nothing, so the client is unchanged. With a long round trip, the probe costs what the parts save.
Each of the next rows is one or two cycles of one run, so only the order of magnitude counts.

| | ms for a parcel's copies |
|---|---|
| rules 1 to 4 | 184, 186 |
| one part | 206, 207 |
| two nodes probed, which leaves no choice | 215, 217 |
| eight busy connections | 183 |
| prefetching in rounds 16 times as large (not built) | 172 |

So the limit of 24 rests on the plain TCP figures alone. A holder that had lost half of its cores got one parcel, where the others got 28 to 106.
With the busy loops, the old build once waited 3.2 s for rows after the last batch, and the new one at most 0.15 s.

## Fifty machines

A forecast day with rules 1 to 5 took 5.5, 4.9, 4.4, 4.0 and 6.5 s to ingest, and its answer was right. About 100 requests for rows were hedged in a cycle, and a tenth of the chains.
Its processors were 1.7 times slower than those on which the old code had taken 4.8 to 5.2 s, so **the gain at full size is not shown**.

**Ingest still waits for a starved client.** In the last cycle the others had ended after 4.1 s. A client's 490 MB must leave its machine whichever node takes them.
A calm ingest seems to be limited by the holders' tunnels, which carry about 430 MB/s in and out together. Sorting ends 0.2 s after the last batch on the median node, and was left as it is.
