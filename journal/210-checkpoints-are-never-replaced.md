# 210. A checkpoint is never replaced

Status: current

**Problem.** A run that computed a commit again replaced its checkpoint by a new one, with the run's own
blocks and two holders. A replay does that when the checkpoint's holders were paused as it started. Two
defects followed, both shown on real nodes with no fault but a pause:

- A fork's first commit is a checkpoint of its parent. It fell from three copies to two, and repair never
  looked at the fork again. Two destroyed disks then lost the fork.
- A fork's first plan is logged as a difference from that checkpoint's plan. If the replacement was in the
  same entry, the difference was applied to other blocks. The plan had a hole, the fork committed without
  7 to 32% of its cells, and readers were given zeros.

**Options.** Only the last was built; the others were rejected by argument.

| option | why not |
|---|---|
| apply plans before commits, and tell repair about the fork | it cures two symptoms. The fork still drops three copies for two, while its parent may expire the anchor behind it |
| keep a checkpoint that can be read, and replace one that cannot | paused holders cannot be read, and that is the case in which their copies must be kept |
| always keep the checkpoint, and discard what the run computed | a checkpoint that has lost a block could never be repaired |
| **keep the checkpoint, compute in its blocks, and add the new holders** | |

**Decision.** When a run opens an iteration that has a checkpoint, the ledger gives that iteration the
checkpoint's blocks, each on the nodes that the run's plan has for its first cell. The commit adds those
nodes as holders. If the checkpoint appeared after the iteration was opened, only the blocks that both share
gain holders, and the run goes on from the checkpoint.

It has two costs. That one iteration may be badly balanced. And a block that was computed again can have
five holders until its commit expires, which the disk reservation counts ([292](292-what-fresh-seeds-found.md)). We did not unlist the old
holders, because a node keeps every block of a checkpoint whether it is listed or not.

**Checks, in release builds.** The ledger refuses a plan that does not tile the grid: `create` fails, and a
run's simulation halts. A panic there would stop every voter, and again at each restart. `Cells::assemble`
and the kernel's window stop the node if their parts leave a gap. Parts may overlap, so adding up volumes
would miss a gap; `Region::is_covered_by` subtracts boxes.

**Why the simulator missed it.** Three holders must be paused while a quorum is left, which takes six
machines, and a reader must then ask for the next commit. `crates/simulator/src/forks.rs` makes that race a
random fault. The lost copy is easy to find. The hole needs two decisions in one entry, and our first guess,
that one more kind of fault among the others would do, was wrong. With the hole planted, in 600 seeds:

| the race | seeds with the replay | seeds with both decisions in one entry | holes found |
|---|---|---|---|
| among the other faults, up to 8 forks | 8 | 0 | 0 |
| also before the other faults, and 20 or more iterations after an anchor | 50 | 2 | 0 |
| leaving the anchor readable, and sometimes adding a node | 55 | 3 | 1 |
| up to 32 forks | 54 | 5 | 3 |

`make planted ARGS="fork-commits-with-a-hole replay-replaces-a-checkpoint"` shows that both are found.

**Anchors.** The ledger dropped one anchor for each entry, and an idle cluster logs none, so a run that was
paused for lack of room stayed paused after its retention was shortened. It now finds the newest anchor that
may be the oldest, and drops all before it at once.
