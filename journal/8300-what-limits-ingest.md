# 8300. What limits ingest, and why rows still cross three links

Status: current, but rule 3 is undone by [9300](9300-what-the-last-client-waits-for.md)

**Problem.** On 50 machines at full size, ingest took 5.7 to 8.0 s and the first iteration 1.5 to 3.8 s. The target for both is 4 s.
A row crosses 3.3 links. The proposal was to flush a row's third copy on the node that will use it, so that it crosses 2.3.

All figures are from AMD virtual machines of family 25 with 8 cores, whose links are tunnels that use those cores.

## Where the time went

These are the five cycles of the day in [8000](8000-where-a-full-cycles-time-goes.md).

| | seconds |
|---|---|
| the median client has ended | 3.7 to 4.5 |
| the last client has ended | 5.7 to 8.0 |
| after that, the median node has flushed the first iteration | 1.0 to 1.2 |
| the last node has | 1.4 to 3.8 |

- **The median client was limited by its window.** It sent 200 MB/s until prefetching began, and 135 afterwards. Holders carried 200 MB/s each way, and cores were 40% busy.
- **The last clients were on starved machines, or beside the slow node.** The host took 65 to 70% of the time that a starved machine wanted. It sent 60 to 90 MB/s.
- **The last nodes of the first iteration waited for copies** of blocks without twins, between one or two pairs of nodes with a slow link. That is the plan's matter, and not the rows'.

Ingest moved 38 GB: 16 for the parcels' copies, 11 for the runners' rows, 5 for blocks that moved, and 6 that no counter names, such as hedges.

**The roofline.** At 250 MB/s each way, 50 links carry those bytes in 3.0 s, and would take 2.4 s with a crossing fewer. A client's 490 MB need 2.0 s.
On these machines the target therefore leaves a first iteration of 1 s no slack at all, with either design.

## The question for separate machines

Is ingest limited by the window, by the bytes or by processors, and what could a crossing fewer gain at most? Only such machines have links that cost processor time.
Twelve with four clients and 96 shares have the load of each machine at full size. The benchmark was edited to run two iterations a cycle, and to change one thing in each cycle. It checked no answer.

| one cycle each, on the same machines | ingest, s | a batch, ms |
|---|---|---|
| 8 batches in flight | 3.4, 3.3 | 330, 310 |
| **16** | **2.6** | 460 |
| 16, and four times the room for first hops | 2.9 | 490 |
| 32, and that room | 3.0 | 870 |
| 16, that room, and only two copies | 2.1 | 340 |

The last row breaks the promise of three copies. It has the bytes of the proposal and none of its costs, so **the proposal could gain 0.5 to 0.8 s at most.**

## Why it was not built

| design | what it needs |
|---|---|
| A batch as one parcel for each runner | No new kind of value, but 60,000 parcels a cycle on 50 machines and 240,000 on 200, against 1,200. Repair, garbage collection and key samples each visit every parcel |
| Two whole copies, and a third in slices on the runners | Any lost node takes a slice of every parcel. One that is lost in each cycle, as on a forecast day, then costs a repair of them all. Losing any three machines loses rows in most cases, against 6% today |
| The same, with the third copy made whole afterwards | The bytes are only moved into the iterations, which are limited by processors. A restart, a rescue and a drain must still know the slices |

In all three, each acknowledgment waits for the slowest of all runners, where today it takes the quickest two of five nodes. None takes a byte or an instruction from a client's machine, which sets the tail.
On 200 machines the other links have room, so the gain there is nothing. The proposal would pay on 25 to 50 calm machines with slow links.

## Decision

1. A client keeps 16 batches in flight.
2. Every large batch goes along a probed chain, also if its client is on another machine. Before, such a gateway sent both copies itself, to its neighbours in the ring, however slow.
3. A node on a starved machine asks its client to use other nodes. A client's machine spent about 9 processor seconds in an ingest, and 2.7 when its node took no part.
4. Rows cost less processor time ([8301](8301-cheaper-rows.md)).

Twelve other machines were far less steady: up to five were starved at once, and not the same ones in each run.

| | ingest, s |
|---|---|
| one client starved: before, with 8 in flight | 13.8, 11.0, 11.2 |
| the same, with 16 | 8.7 |
| the same, with 16, cheaper rows and four I/O threads in place of two | 8.2, 6.9 |
| 16 and cheaper rows, while starvation came and went | 4.6, 5.1, 4.7, 4.6 |
| the same, probing eight nodes in place of five | 3.2, 5.1 |
| the same, with twice the patience for a chain | 3.8, 6.8 |
| the slow node beside a client, and rule 2 | 6.4, 3.8 |
| the same without rule 2 | 5.9 |

These runs did not alternate, so they show only that a starved client sets the time. The probes, the patience and the I/O threads stay as they were.
In the last two rows, the cycles of 6.4 and 5.9 s had a second plan. The client beside the slow node sent 189 MB/s in the cycle of 3.8 s, and 86 without rule 2.

**Rule 3 was not timed,** since we cannot make a host steal time. By the processor seconds it shortens such a client's ingest by two fifths, because its node still fetches its own rows.
[1940](1940-a-client-on-a-starved-machine.md) found no gain in sending half of the batches elsewhere, but its busy loops had not made that client the last.
The node's speed in the ledger would have been a simpler test. It was 0.77 to 0.89 for the most starved machine of the day, so it would not have acted.

## Wrong guesses

- That the first iteration was slow for its plan, its rows or its moved blocks. Every node took its first step within 0.6 s of the last acknowledgment, and most within 0.3.
- That a wider window would go on helping. With 32, parcels queued at the slowest holders, after the probe had chosen them.

## A holder's wait for a part

A holder waits 10 s for each part. On a link so slow that this ends a chain, the gateway's ordinary upload goes on for as long as bytes move. The scenarios of `slow_links.rs` now cover that.
