# 3. A protocol with no I/O, written as async functions

Status: current, and extended by 1560

**Problem.** The simulator must run the real protocol, so the protocol may have no socket, file, clock
or thread. The usual shape is a hand-written state machine for each activity. Storing a batch alone has
a dozen states (sort, ask three nodes, hedge, wait for the ledger, propose, find a new leader, retry),
and a first sketch of that had already reinvented futures: handles to poll, and a table to cancel them.

**Decision.** `Node` still takes events and returns effects. Inside, awaiting an operation emits an
effect, and the event that ends it wakes the task (`runtime.rs`). Tasks run on one thread, in an order
that depends only on the order of events, so a seed replays. Dropping a future cancels its question or
its job. That is how a takeover, a new plan and a new incarnation stop the work that they make useless:
each drops a task.

**What it gave.** Each retry loop can be read from top to bottom, in one place. The whole protocol was
written before anything could run it, and its first run on real processes committed the right bits.

**What it cost.**

- Futures are as large as their largest state, and nesting combinators that were themselves `async fn`
  doubled that at each level: a waiting question took 30 kB. As plain functions it takes 2 kB.
- Shared state is in `RefCell`s, and a borrow held across a wait would stop the node. Clippy refuses it.
- A condition is checked again at each notification. Waiting on blocks is therefore keyed by name; only
  the ledger, which changes about once an iteration, wakes everyone.

The consensus crate is outside this, since openraft is not deterministic enough to share a seed. It has
[a simulation of its own](016-simulating-consensus.md), and the cluster's simulator models its contract.
