# 113. A voter that is down keeps its seat

Status: replaced by 201

## The problem

Five machines, and one is off for 20 s. The leader chose voters among the live members, found four, and
made that three. Two lost disks then left one voter of three, and the cluster refused to go on for good,
with three good disks running. The promise is two lost disks in a cluster of five.

The protocol's simulator missed it because its fault injector skips damage that the present voters would
not survive. It took its limit from the thing that it should have checked. It now requires that five
voters stay five until one is drained or removed; 2 of 40 seeds fail with `down-voter-is-dropped`.

## The rule

A machine counts until it is drained or removed, as it does for the copies of a batch. A voter that is
down keeps its seat unless a live machine can take it. Nothing is asked of consensus before it has
reported the seats, or each new leader would drop the voters that it cannot see.

Two parts of this were choices.

- **Only seated members count.** Asking for a machine that is down and has no seat could never be
  fulfilled, and would block every drain. Slurm allocations leave such members behind.
- **Three may still become two.** Three voters and two both survive one lost disk. But three with one
  down cannot survive a restart of another ([15](015-disks-that-forget.md)), and a pair can. The cost is
  that the survivor of a pair needs a node at its partner's address, where `--lost-voter` would do for
  three.

## The price

Five machines of which two are destroyed stay five voters until an operator removes the two. Until then
a restart of a third stops the cluster. No timeout can tell a destroyed machine from one that is off, so
the cluster keeps the data and asks for the operator. [114](114-empty-disks-and-quorums.md) adds the
way out for when it has already stopped.

The simulator's recovery expected three voters there with no operator. It now removes destroyed machines
when fewer than five are left, and then expects the same as before.
