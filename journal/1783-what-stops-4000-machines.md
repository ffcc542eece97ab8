# 1783. What stops 4,000 machines

Status: current

Nothing here was run on 4,000 machines. Two ignored tests print the measured rows. The rest follows from the settings, for one share on each machine.

| | 400 | 1,000 | 4,000 |
|---|---|---|---|
| blocks in a plan (measured) | 9,106 | 34,760 | 139,309 |
| planning from scratch, s (measured, in a debug build) | 0.3 | 0.9 | 3.8 |
| receipts in an iteration, all on the leader's one thread | 18,000 | 70,000 | 280,000 |
| a whole plan to every node, at about 20 bytes a block, GB | 0.07 | 0.7 | 11 |
| the gap between a node's requests for entries, s | 0.04 | 0.1 | 0.4 |
| the time between heartbeats, s | 0.9 | 2.1 | 8.1 |
| the least time between plans, s | 1.2 | 3 | 12 |

In the simulator the leader had 395, 703 and 1,173 requests a second from 100, 200 and 400 idle nodes. Beside a small run it had 13,000, 17,000 and 11,000,
and that run made 243 to 245 commits a second at each size. So the number of the leader's messages is bounded. It is bounded by delays that grow with the cluster, and those become the limit.
The simulator's checker tells only 64 machines apart, and every node has a ledger in the one process, so it was not taken further.

In the order in which they would show:

1. **Failure detection.** A hung node is not missed for over 8 s, a third of a cycle, and hangs come ten times as often. Neighbours know within one iteration, so they should report it.
2. **The slowest of 4,000.** Every commit needs every node. One slow machine already sets the pace of 50.
3. **Receipts.** At a guessed 1 µs each, they fill the leader's thread at three iterations a second. Relays merge reports but not receipts. They would have to add up digests for whole ranges.
4. **Plans.** One thread makes the plan, every node holds all of it, and every node's search for repairs visits every block, which is quadratic in total. A node needs only its neighbourhood.
5. **The log's gap.** 0.4 s is more than an iteration, and a start and a commit each wait for it. A second level of relays would remove it.

The first needs no new structure. The last three need one level of coordinators, each for a range of keys.
