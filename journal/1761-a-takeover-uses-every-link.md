# 1761. A takeover uses every link, and stays until the cycle ends

Status: current

**Problem.** On twelve machines a lost node cost 5 to 8 s, although twins had its state in memory ([1760](1760-where-a-forecast-day-waits.md)).

1. **One machine received up to 1.7 of the 2 GB.** A block's third node was a partner, and far from both holders by name if possible. Only the first and last names are.
2. **A new plan then moved everything again.** The takeover was to be kept, but only if every pair of holders was still far apart by name, which is seldom.
   The planner's tests had no names. When it was kept, the new holders became twins, fetched rows from every node, and were up to 38% busier than the mean.

**The rules now,** where blocks have twins:

- Each node's blocks have their reserves on all machines. Names are a small penalty. Labelled racks remain a rule.
- The takeover stays while under about 75 iterations are left, and the new holders receive records. A commit never heeded names, and an anchor's third copy spans racks.
- Twins and hot blocks are each spread evenly over a node's partners. The first decide what a partner sends after a loss, and the second what it computes.
- A change of speed moves hot blocks, whose rows have to be fetched anyway, before cold ones.
- A node that returns empty gets what its link can fetch in 2.5 s, and at least 0.6 of a share.

`crates/planner/tests/planning/forecast_day.rs` plans five cycles for 50 named machines whose speeds drift by 10%. These are the worst cycles, in shares of state.

| each row adds to the last | moved by a loss | most sent by one node | most received | the busiest node afterwards | moved between cycles | halo |
|---|---|---|---|---|---|---|
| before | 3.9 | 1.54 | 0.64 | 1.22 | 10.7 | 10% |
| wide reserves, a kept takeover, and twins and hot blocks spread apart | 2.1 | 0.47 | 0.10 | 1.08 | 10.9 | 10% |
| groups of an eighth of a share, and not a quarter | 2.1 | 0.37 | 0.10 | 1.08 | 8.8 | 11% |
| cold blocks and twins move less readily | 2.0 | 0.39 | 0.10 | 1.08 | 5.6 | 10% |

The last row first made twelve machines up to 8% uneven, because runners were balanced around twins that then went elsewhere. A third pass brought that to 2%.

**What is left.** On fifty machines no commit after a loss took over 1.1 s, in five cycles. On twelve the loss costs 1 to 2.7 s. Names allow a node few partners there, so one sends up to 0.7 of a share, at 24 bytes a cell.
A new holder that computed the block from its first record would need 10, and rows. More partners would divide it further, at the price of more halo.
