# 1782. A small run is paced by the nodes that it uses

Status: current

Measured on 8 cores of an overloaded machine, with every answer checked.

## A small run alone

**Problem.** A `tiny` storm already used only 8 nodes, and yet took six times as long among 250. Every delay that protects the leader grew with the number of members:
the gap between requests for entries, the rests of the driver, and the wait for a shared flush. And every node woke for every entry, which took 5.5 of the 8 cores.

**The rule.** Nodes that a run in progress names are *engaged* (`ledger/src/members/engagement.rs`), and the delays follow their number. The others are *bystanders*.
The leader holds back their entries for up to 2 s, unless an entry could engage them or changes more than a run's progress. A bystander follows closely while it serves a client, or a node
whose ledger is ahead (`attention.rs`). The few nodes of a small run also pass by their relays.

| `--size tiny --cycles 3`, s | 8 nodes | 250 nodes |
|---|---|---|
| before | 0.45, 0.43, 0.46 | 3.27, 3.04, 2.43 |
| after | 0.53, 0.48, 0.54 | 1.37, 0.89, 0.85 |

The first cycle still misses a factor of two. In the second row the 8 nodes had one block each, which they no longer do.
On a quiet machine of 32 cores, one run of 1347e022 took 0.47 s on 1,000 nodes and 0.45 s on 8.

## Beside a forecast

Eight nodes of one core, eight shares, `--link-mb-s 400`, one run of each, before the changes below.

| scenario | calm, s | then, s | cost | target |
|---|---|---|---|---|
| `shared` | 14.4 | 18.4 | 28% | 15% |
| `rotating-pause` | 15.2 | 23.4 | 55% | 40% |

The first run was stopped by a time limit before its answer was checked. The users' steps were not the cost. The protocol's threads went from 21 to 35 processor seconds, and consensus with its log
from 3.6 to 13. Each experiment had 50 to 85 blocks, which every review of the cache visits, and each of its decisions had an entry of its own.

- Decisions about ordinary runs now wait for an entry that is logged anyway, or for 150 ms, as ordinary proposals do.
- An experiment that uses at most half of the nodes gets one block on each ([1781](1781-one-block-for-each-of-many-nodes.md)). We first did so from 8 nodes on. But with no idle node to
  replace a lost one, a takeover doubles one share, and a scenario that needs every node to hold blocks could no longer be staged.

**Neither change has been timed in `shared`,** and nothing was run on separate machines.

**The pause is unchanged.** A commit needs a receipt from every node, and the scenario pauses a node for two iterations after every commit. So a cycle approaches twice a calm one,
unless a node is already ahead when it is paused ([351](351-a-paused-node-is-waited-for.md)). Only a third node that computes every block would remove the wait, and that costs more than it saves.
