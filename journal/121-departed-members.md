# 121. Forget departed members, and never reuse an id

Status: current

## The problem

The ledger kept every node that had ever joined, at the position of its id. A dozen timers grow with the
size of the cluster, and they all read that list's length. So six nodes that had seen 1,200 others come and go
behaved as 1,206: 50 small iterations took 1.06 s instead of 0.08 s, and a paused node stalled them for 1.09 s
instead of 0.44 s (a busy 32-core Xeon VM).

Looking for more of the kind, we found that every checkpoint listed every node that had ever joined or gone down
as "no longer holds what was placed on it". The leader's tables of speeds and flushes, and each node's tables of
doubts and transfers, never dropped a node either.

## Options

None but the last was built; the others fail on paper.

| option | why not |
|---|---|
| keep the list, and count only the living | the timers are mended, but snapshots and every scan still grow for ever |
| give a departed node's id to the next newcomer | an idle simulation's plan, a late report or a receipt would then name the wrong node. Plans also keep copies apart by the machine of each id |
| drop a member at once, and keep nothing | two things break; see below |
| **drop it, remember the last 64, and never reuse an id** | kept |

## What forgetting breaks

- **A delayed join.** A join names the incarnation that it ends, and a disk's first join names none. Once that
  disk is forgotten, a delayed copy of its first join is valid again. It would bring back a dead node and evict
  the present holder of its address. A join already says which ledger it was made from, so we refuse one that
  is older than the join of any forgotten member. Refusing every join older than the last *departure* is simpler,
  but when 400 machines are replaced together each accepted join would void all the others.
- **A node that leaves** learns that it may exit from its own record. When hundreds drain together, the record
  can be gone before the node reads it, and it would join again. It now also remembers that it asked to leave.
- **An old plan** can name a forgotten node. A placement marks as absent whatever its plan names and the ledger
  lacks. `Ledger::member` gives a record that is simply "gone" for such an id, so no caller can panic on one.

A forgotten node that returns is a new node. That is safe because a join already voids all earlier promises
and lists what the disk holds by name, not by node.

## Who departs

A node that drained or was removed; one whose address or disk another has taken; and one that is down when a
*new* node joins on its machine. The last rule is for launchers that pick a new port and folder at each start.
Time alone never removes a member: a machine that is off still counts towards the number of voters and copies.
It does not count towards the timers.

## Checks

After the change, the same six nodes took 0.85 s before and 0.57 s after the 1,200 (the machine was busier), and
stalled for 0.44 s both times. The simulator's random runs never reach 64 departures, so we also ran 200 seeds
with `MAX_DEPARTED` set to 0. None failed.
