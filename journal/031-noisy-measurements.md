# 31. Believe a measurement only where noise cannot explain it

Status: current

**Problem.** The cost model is the storm's. Another model may cost ten times as much an
observation, or more in one part of the grid than another. Blocks' processor times say so, but a
busy machine scatters them, and the busiest of many nodes by noise alone always looks overloaded.

**Decision.** Three filters.

1. Two numbers are fitted to all the blocks at once: one scales the observations' cost and one the
   cells'. Since every node has an even share of both, they seldom move anything.
2. What remains is tested down the tree. A block takes a factor of its own only if its measurements'
   mean is 4.5 standard errors from the factor above it. The scatter is estimated from the
   measurements themselves, so nothing is tuned to a machine.
3. A plan has one score: the busiest node's arithmetic, times the busiest node's bytes, times a
   penalty for idle nodes. A new plan must be 10% better, or 6% before anything is measured. With
   one score, plans cannot replace each other in turn.

The planner keeps no state, so its caller goes on passing the last measurements after a new plan.

**A wrong guess: that blocks' errors are independent.** The first filter assumed so, and its test,
with every block off by up to 30%, never changed a plan. On 64 real nodes of an overloaded 32-core
Xeon VM, it changed the plan at three of its first four corrections, each time for a supposed 8 to
10%. A node that shares its core is slow at *all* its blocks, and they lie together, so it looked like
a costly region. Now all that one node measured in a stretch is one witness. With each node off by
up to 20% (`cargo test -p stratus-planner movement`), twenty rounds give:

| new plans | 16 nodes | 64 | 400 |
|---|---|---|---|
| blocks as witnesses, 6% to replace a plan | 18 | 20 | 20 |
| **nodes as witnesses, 10%** | 0 | 0 | 0 |

With a quarter of the grid four times as costly as the rest, at most three plans bring the true
imbalance under 1.2 on 16 and 64 nodes, and none follows.

**The first model was wrong too.** Least squares over `sim.blocks()`, in three runs of the stand-in
on those 64 nodes, with 700 to 860 blocks each:

| | an observation inside | one over the border | a cell | a block | a block's error |
|---|---|---|---|---|---|
| guessed | 300 ns | 70 ns | 12 ns | 30 µs | 26% |
| fitted | 224 to 247 | 122 to 160 | 31 to 34 | 59 to 69 | 10 to 12% |
| **now used** | 250 | 150 | 32 | 60 | 13% |

A cell also pays for its digest and its coding, and an observation over the border still has to be
interpolated and weighed. Borders are a quarter of all the arithmetic on 64 nodes.
