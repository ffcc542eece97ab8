# 93. Getting a run out of disks that are all full

Status: current

**Problem.** [Entry 71](071-a-lease-that-cost-nothing.md) left a stall: on tight disks, with two of six nodes
down, no commit came for 80 s. It blamed a reader's replay. We made a stall like it, and there **holding
replays back changed almost nothing**, so that was not kept.

**How we looked.** A throwaway scenario in the simulator, printing the ledger five times a second: six nodes,
a state of 1.2 MB that does not compress, disks of 7.5 states, a tag, a retention of 60, and a new lease five
times a second. After 120 to 170 commits both holders of one block are killed. Times are simulated ones.

## What was there

1. **A wedge, with no node down.** The budget shrinks the window for iterations that are yet to open. Six that
   were open when the disks filled stayed open. Nodes gave up their parts, came back, ran ahead on all six
   again, and filled up before the first was whole. With smaller blocks, four seeds of twelve stopped so
   before their 25th commit.
2. **Probation made it worse.** A disk with room again was benched, for four times as long at each relapse.
   So three nodes did the work of six, filled, and changed places with the others.
3. **The leader changed every two or three seconds**, each handing over to one as full as itself.
4. **Two leases were always kept**, which is four states, even when nothing else could be freed.
5. **The first two disks to come back got the whole iteration**, and were full at once.

## What changed

A run that disks have stopped is replaced by one from the same commit, with a window of one, and its
simulation's leases end. Closing the open iterations would be simpler, and unsafe: the leader would still count
receipts for records that nodes then release. A new run has new tallies. While most disks have lately been
full, none serves a probation, voters keep their seats, and a run waits up to 5 s for the other disks.

| twelve seeds each | longest gap in commits: median, worst | the next 100 commits: median, worst | new leaders |
|---|---|---|---|
| seeds 30 to 41, before | 13.5 s, 40 s | 57 s, two not in 120 s | 3 to 56 |
| all but 5, and a window of one left as it is (cced85c) | 7 s, **over 119 s** | 24 s, one not in 120 s | 0 to 2 |
| all of it (300b344) | 11.5 s, 22 s | 23 s, 55 s | 1 or 2 |
| seeds 50 to 61, first used here, before | 12.5 s, over 119 s | 55 s, two not in 120 s | 6 to 42 |
| all of it | 7 s, **80 s** | 26 s, 109 s | 1 or 2 |

About 10 s of a gap can be the wait to learn that a node is down. Waiting for the other disks costs a few
seconds in the mild cases, and was kept for the bad ones. The rows for all of it also have the named leases of
70190ca, though these readers give no names.

**Still slow.** In the 80 s, the two lost nodes had also held an anchor's only copies, so 50 iterations were
computed again, and what had to be kept filled 85% of the four disks. The head went on throughout, two or three
iterations between full disks.

On real processes, `make audit ARGS="--scenario tight --seed 4242 --duration-s 200"` had no violation in 18
faults, and no gap over 18 s (300b344, on four cores of a busy VM). A seed does not fix an audit's timing, so
that is not a replay of the first stall. `cargo test -p stratus-simulator room` has a test for each change.
