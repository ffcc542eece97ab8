# 185. Send nodes one entry an iteration, not two

Status: current

**Problem.** In the [simulator](141-what-limits-400-nodes.md) the leader of 400 one-core nodes used most of its core
on calls. We counted them with `make scale ARGS="--nodes 100 --log --trace 0"`. Each iteration had two entries that
were sent to every node at once: one committed an iteration and opened another, and one started an iteration. Reports
that a block is ready were 1% of the calls, and 3% on a forecast day at 400 nodes. Readers' leases were 4% there.

## Two rules

- **While nodes know of an open iteration that has not started, a routine commit or opening waits for the next start.**
  No node can use it sooner. The last commit of a run, an anchor and a commit with exceptions are not routine, and are
  sent at once. The wait has the bound of any entry that is not pressing: 5 ms a member, and 2 s at most.
- **If receipts show that a block has all its inputs, the entry that opens an iteration also starts it.** This is the
  case when nodes wait for the window. The [promise](133-when-an-iteration-starts.md) is unchanged: the block would have been
  reported ready one round trip later.

| 100 nodes, one calm cycle, seed 1 | requests for entries | reports | cycle, s |
|---|---|---|---|
| equal machines, before | 9,603 | 10,138 | 34.0 |
| after | 6,237 | 10,132 | 34.0 |
| recorded machines, before | 10,790 | 12,140 | 46.3 |
| after | 9,009 | 11,498 | 45.0 |

One entry an iteration would be 5,000 requests. The rest come when every open iteration has started but none of the
newest one's receipts has arrived: the opening is then pressing, and the start follows it by 10 to 200 ms.

## Speeds and plans can wait too

At 400 nodes about 25 other entries a cycle were also sent at once, mostly new speeds and plans. Only the leader reads
speeds, and a plan matters only from the next opening, unless nodes are prefetching. Both now wait.

`make scale ARGS="--nodes 400 --scenario forecast-day --cycles 1"`, counted from the first commit:

| | requests for entries | reports | proposals | leader's core | the 49 iterations, s | cycle, s |
|---|---|---|---|---|---|---|
| before | 48,608 | 32,734 | 3,288 | 72% | 39.9 | 60.7 |
| the two rules (5a7d5a0) | 31,872 | 26,297 | 3,320 | 62% | 40.5 | 61.3 |
| speeds and plans wait (9c910f1) | 22,710 | 26,650 | 3,266 | 58% | 39.9 | 62.6 |

The last row also has some unrelated changes to the health code and the planner, and its ingest was 2.7 s longer.

**The leader has 38% fewer calls, but this cycle is no faster.** Here the slowest workers set the pace, so the gain is
room for a slower leader or a larger cluster. We measured neither, nor real nodes. The calls fell by more than the
leader's core did, and we did not find out what takes the rest of it.

## Not built

| option | why not |
|---|---|
| Carry entries in the answer to a report | the node's request for entries is still waiting, and would be answered too. To hold that back, the leader must know which nodes are idle |
| A longer gap between a node's requests | it delays takeovers and starts alike |
| Never press an opening, and start from receipts alone | the leading nodes would not ask for halos ahead, and would wait for their own flushes |
