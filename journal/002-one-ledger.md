# 2. Every node keeps the ledger, and a restart is a new incarnation

Status: current, and extended by 121 and 123

**Problem.** A thousand nodes have to know what to compute, whom to ask, and what they may delete. A
scheduler that tells them is a bottleneck, and a second source of truth.

**Decision.** The coordinator's state machine is a pure type, `Ledger`. The voters replicate its
entries with Raft; every other node follows the leader's feed and applies the same entries. Duties,
sources, repairs and garbage are then functions of the ledger, which each node works out for itself. A
replica can be behind, but never wrong, so each of those functions only has to be safe when late.

Three things keep that affordable.

- **Holders are "as placed, except".** A commit lists only the blocks that are not where the plan put
  them. The entry for an ordinary iteration is a few dozen bytes at any size. The price is that the log
  has the digest of the whole state and not of each block. A block's own digest is in its record, and
  is checked whenever it is decoded; a recomputed commit is checked as a whole.
- **A plan ranks four nodes for each block.** "Node 7 is late" is then a complete takeover, of a few
  bytes, with no call to the planner on the path of a failure.
- **Where observations lie stays out of the log.** The leader fetches outlines from their holders.

**One entry in flight.** The leader's decisions carry the index of the ledger that they were made on,
and are dropped if another entry got in first. So a commit needs no guard against a restart, a takeover
or a new plan racing with it: there is one check for all of them. Whatever comes up during a round
shares the next entry, which is also all the batching there is.

**Incarnations.** An old disk looks sound from inside, and so does one that has lost a record to a
flipped bit. Instead of a message for each kind of loss, there is one: `Join`, which voids everything
that the disk ever promised and lists what it has just verified. A node joins when it starts, when it
was given up for dead, and when any flushed record turns out to be unreadable. It deletes nothing until
its own `Join` is in its replica, since only then is the replica known to be newer than the disk.

**Recomputing.** We first meant to rebuild a lost block from its dependency cone. After 49 iterations
the cone is 147 cells wider on each side, which at full size is about three machines' work, all on one
machine. Replaying the whole state on the whole cluster takes no longer, and is the ordinary run
started from an older checkpoint. The same run serves a reader of a superseded commit. It does use the
whole cluster for up to a cycle, which a cone would not.

**The digest** is a sum of a hash of each word and its place, not a Merkle tree. A tree needs leaves of
a fixed size, and our blocks go down to one cell. A sum is the same under any division.
