# 220. A drain counts only holders that have reported since it began

Status: current

**Problem.** A node whose disk is destroyed is only *late* for about 10 s, and its copies stay listed. A draining node
counted them. With two disks destroyed and three machines of five drained at once, the last real holder of a block
exited with status 0, and the block was gone. The random simulation had met this in only one known seed.

## Options

| option | verdict |
|---|---|
| Repair as soon as a holder is silent | Every pause of a second would start copying a disk. |
| The draining node ignores silent holders | Necessary, but it leaves two gaps. A holder that died just before the drain is not yet silent. And the request to leave is retried across leaders, so it can take effect on a much later ledger. |
| The draining node probes each other holder | A new message, and a broken link between two healthy nodes would block the drain. |
| **The ledger decides, and the leader waits for one report from everyone** | Built. |

`Ledger::is_dispensable` counts only holders that respond. It is evaluated when `Leave` is applied, so no older view
can be acted on. The leader accepts the request only when each responding member has sent a report that was made after the
drain began. The report carries the index of its node's ledger. A time of arrival would not do, since a report can be
delayed until after its sender has died.

A drain takes one more report period, 0.25 s in a small cluster. If another holder is silent, the drain waits until that node
reports, or is given up for dead and its copies are made again.

## Why the simulation missed it

The loss needs two lost disks that are not voters, and several drains, within 10 s.

| the simulation, without the fix | seeds that fail |
|---|---|
| with a new fault, `Shrink`: empty the disks of a value's holders, then drain down to two or three machines | 0 of 600 |
| and with a checker of each departure | 5 of 500; the first is seed 73 |

**Wrong guess:** that the fault alone would be enough. Data is lost only if the miscounted holder was the *last* one, and the
checkers looked for nothing less. `check/drains.rs` now requires, at each departure, that every parcel and file of the node is on
two disks that had not been lost before the drain began.

## A related stall

A step that runs out of memory is computed by the block's second holder. That node kept the record, so the block had one
receipt, and progress depended on the runner being marked slow. The leader does not do that when the runner is needed for a
third copy, so the run stalled for good. The second holder now sends the record to the runner until the runner has flushed it.
A backup step sends it only once, because there the runner can still compute it.
