# 185. Send nodes one entry an iteration, not two

**Problem.** In the [simulator](141-what-limits-400-nodes.md) the leader of 400 one-core nodes used most of its core
on calls. We counted them with `make scale ARGS="--nodes 100 --log --trace 0"`. Each iteration had two entries that
were sent to every node at once: one committed an iteration and opened another, and one started an iteration. Reports
that a block is ready were under 1% of the calls, and so were proposals.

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

## Not built

| option | why not |
|---|---|
| Carry entries in the answer to a report | the node's request for entries is still waiting, and would be answered too. To hold that back, the leader must know which nodes are idle |
| A longer gap between a node's requests | it delays takeovers and starts alike |
| Never press an opening, and start from receipts alone | the leading nodes would not ask for halos ahead, and would wait for their own flushes |
