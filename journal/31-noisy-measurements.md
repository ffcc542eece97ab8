# Believe a measurement only where noise cannot explain it

**Problem.** The cost model is the storm's. Another model may cost ten times as much an
observation, or more in one part of the grid than another. Blocks' processor times say so, but a
busy machine scatters them, and the busiest of many nodes by noise alone always looks overloaded.

**Decision.** Three filters, each of which passes less than the last.

1. Two numbers are fitted to all the blocks at once: one scales the observations' cost and one the
   cells'. Since every node has an even share of both, they seldom move anything.
2. What remains is tested down the tree. A block takes a factor of its own only if its measurements'
   mean is 4.5 standard errors from the factor above it. The scatter is estimated from neighbouring
   blocks' differences, so nothing is tuned to a machine.
3. A new plan replaces the old only if the product of the busiest node's arithmetic and the busiest
   node's bytes falls by 6%, or, at no such loss, it feeds an idle node or has a third fewer blocks.
   Testing each of the two alone would let two plans replace each other for ever.

**Result.** `cargo test -p stratus-planner movement` plans twenty times from measurements that are
each off by up to 30%. With every cost three times the model's, no plan changes on 16, 64 or 400
nodes. With a quarter of the grid four times as costly as the rest, at most three plans bring the
true imbalance under 1.2 on 16 and 64 nodes, and none follows.

The planner keeps no state, so its caller must go on passing the last measurements after a new plan.
