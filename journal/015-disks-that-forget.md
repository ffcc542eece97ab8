# 15. A restarted voter counts only in a wide quorum

Status: replaced by 1450

## The problem

Promise 6 says that a node back with an old or empty disk catches up before it votes. openraft calls
either case undefined behaviour. An empty disk is easy: it has no id, so it is recruited under a new
one. An old copy has a valid id and valid checksums, and is the same as any other restart when seen
from inside. With the guard taken out, 66 of 96 simulated runs fail ([16](016-simulating-consensus.md)).

## What was considered

Only the last of these was built. The others fell to counterexamples on paper.

**A roll call, and then a floor.** This was the starting design. A restarted voter hears from a
majority plus one, notes the newest term and log, and backs nothing older. With five voters it has two
races, both from the floor being a reading that goes stale:

- V acknowledges an entry to leader L and restarts with an old disk. It hears from X, Y and Z, none of
  which has the entry yet. Then X gets it, and L commits with L, V and X. V, Y and Z elect without it.
- V votes for C and forgets. Old leader L is still confirmed by L, X and Y, catches V up, and commits
  with L, V and Y. Then C's request reaches X, and C wins with C, X and V's forgotten vote.

The first needs the roll call to fence the old term, which makes it an election in all but name.

**A new id at every restart.** Plain Raft is then safe as it stands. But changing membership needs a
leader, so a cluster that restarts together still needs another rule.

**The election is the roll call.** A granted vote already is a fence, and already says that the
candidate's log is as new as the voter's. So all that changes is the counting: a quorum that leans on
restarted voters must share two voters with every majority. There is no floor to store or to go stale,
and the rule is one function, `Tally::has_quorum`. The second race is closed by asking each voter once
more, after the quorum is complete, whether it is the same incarnation: one round trip and no flush.

## What followed from it

- **Elections are ours, replication is openraft's.** openraft counts a bare majority, so the network
  layer withholds every grant until the whole ballot is good. Its timers and lease are off.
- **A pair reuses an id.** One survivor of two is no majority, so it can never remove the other. The
  choice was to lose a two-machine cluster to one wiped disk, or to treat the empty node as the oldest
  possible copy of the lost one. The survivor does so only from its recorded address.
- **The file is rewritten at every start.** After a failed flush Linux can serve bytes from its cache
  that the disk lacks, even to a new process. Compaction keeps the file small enough to copy.
- **Pages are checked as redb reads them back.** redb checks its own sums only on opening. In a release
  build a panic on a flipped bit would stop the whole node; a failed read costs only the seat.

## A wrong guess

That openraft always changes voters through a joint membership. Version 0.10 skips it whenever old and
new majorities intersect, as from three voters to four. They may intersect in one voter, and if that
disk goes back, the old voters make a wide quorum that has never heard of the change. Three of the
first 1,500 seeds lost commits this way. The joint entry is now written explicitly.
