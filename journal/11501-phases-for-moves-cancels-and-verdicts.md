# 11501. Phases of the simulator for moves, cancels and verdicts

**The problem.** The random seeds had missed a dropped batch and an entry that stopped every node. And a block moved within an open iteration in only 6 of 3,000 of them, while a real cycle on 50 machines adopts about 30 plans.
Each needs conditions that random hardware and random clients hardly ever meet together. So each now has a phase that sets up the conditions, and leaves the calls and faults to chance.

| phase | seeds | conditions | result on the code before the fixes |
|---|---|---|---|
| `reliefs.rs` | 4 in 13 | twins, ample memory and slow steps. Speeds change beside cancels, elections, kills and a second run | a block moved in 86 of 300 seeds |
| `broken.rs` | 1 in 6 | up to three more simulations verify every step while a processor breaks | the nodes panicked in 4 of 360 seeds |
| `cancels.rs` | about 3 in 10 | a tiny state on quick machines, and 100 calls with hardly a pause | a sound node was named in 2 of 100 phases |

**The cancels took four tries.**

1. One more random client, beside the others, found nothing in 360 seeds. The hardware was seldom quick enough for a wide window.
2. A phase of its own reached the state before the second cancel about once in each run, but found nothing in 100.
3. Choosing each call by the simulation's state made that three times as common, and still found nothing. A node releases the abandoned records within 5 ms, and on real nodes it is thousands of records that make it slower.
4. Brief stalls of a disk and slow clocks keep those records for longer, and found it. With clocks a hundred times too slow, 100 phases found nothing again, so the rate is uncertain.

The phase of the broken processor now enlarges the disks first, as that of broken chains does. Its further simulations did not fit on the smallest.

The phase of broken chains waits for an expiry. Since [nothing expires while a room is out](11700-what-waits-for-a-room.md), seed 6 waited in vain after its room was destroyed.
The operator now removes such a room first, as the manual says, and the expiry is then required.

**With the bugs planted again,** `cancel-drops-the-next-batch.patch` failed 11 of the first 20 seeds, and seed 6 named a sound node. `second-verdict-stops-the-node.patch` stopped the nodes at seeds 185 and 215.
