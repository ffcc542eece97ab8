# 11100. Where repair spent its time on saturated processors

Status: current

**The problem.** The audit's `start_on_other_folders` failed in some runs, because `lacking_copies` did not reach zero within 120 s. [Bug 9003](bugs/9003-a-fork-waited-behind-old-readers.md) blamed the replays of readers.
That was one cause of three, and not the one that made the test fail here.

**How it was measured.** Three copies of the test shared three cores, beside compilers: 24 nodes and their clients. Iterations then took 0.3 to 1.5 s. Two of three copies failed.
The leader's log of commits and plans was laid beside each change of `lacking_copies` in the audit's record.

| where the time went | seen | bug |
|---|---|---|
| the third copies of each fork's first commit: 80 blocks of 15 kB, two at a time, with a pause of four times each copy's duration | 20 to 25 s a fork. The next fork came before every node had reported zero. One run failed in this way with no fault under way | [11101](bugs/11101-small-blocks-were-copied-at-the-pace-of-large-ones.md) |
| waiting for the lost nodes to be marked down | 20 s with two copies of the test on five cores, and 89 s with three on three. It should be 10 s | [11102](bugs/11102-a-slow-log-put-off-repair.md) |
| replays of commits that nobody waited for, one commit each | 70 s for the commits from 76 to 287, with the head at 800. Each replay spent 0.5 to 1.2 s on a plan and on moving its blocks, and then made 10 iterations a second | [11103](bugs/11103-repairs-and-readers-waited-for-needless-replays.md) |

**The options for replays.**

| option | result |
|---|---|
| lost durable commits before all readers | Not built. With `keep_every=1`, a reader would wait for thousands |
| several replays of a simulation at once | Not built. Disk and memory are reserved for one |
| a turn of at most 50 iterations | Not built. A quick run with 5,000 lost commits would need 100 replays |
| one turn through all commits with one source, each judged lost by its whole replay's time | 63 to 65 replays for 290 lost commits, where there had been 280. A short replay raises the time that the leader expects of an iteration, so few commits were given up at once |
| **the same, but each judged by the time from the previous wanted commit** | one replay for 90 lost commits. Chosen |
| replaying a leased commit so that its anchor can expire | It dates from before leases had spans. Evicting the lease frees the anchor at once, and the commit stays readable. Removed |

A long turn makes way once it has stored a commit 50 iterations on. So a request waits for at most about 100 iterations of each turn before it, and stopping a turn loses fewer than 50.

**The cost.** A whole read of a commit that was leased by a small read, and has expired since, now starts its replay when it asks. A silent node is marked down sooner on a slow cluster, so it has to rejoin after a pause that the slow log used to hide.

**A side effect.** Quicker copies changed the history of `a_machine_that_returns_empty_*`, and one seed's first share went from 0.59 to 0.61, where it allows 0.6. The planner aimed at 0.55, and misses by up to 0.06.
Leaving the newcomer out of the mean speed changed nothing. So `MAX_UNUSED_PART` went from 0.06 to a sixteenth, which aims at 0.53: twelve histories gave 0.48 to 0.58. With 0.07 they gave 0.39 to 0.52.
That is tuning, and the margin is still thin. The fourth cycle's share was below 0.75 in 3 of those 36 histories, so that scenario's earlier limit of 0.75 would not hold either.

**Before and after.** The figure is the longest wait of one run for all copies and voters. The test gives up after 120 s. Other work on the machine varied, so the rows are only roughly comparable.

| code | load | passed | longest wait of each run |
|---|---|---|---|
| before | two copies on five cores | 2 of 2 | about 39 s and 36 s |
| before | three copies on three cores, beside compilers | 1 of 3 | 80 s, and twice over 120 s |
| the replays and a first form of 11101 | the same | 3 of 3 | 105 to 127 s, of which up to 89 s passed before the nodes were down |
| all three fixes | two copies on five cores, beside the simulator and compilers | 10 of 10 | 15 to 36 s |
| the same, with two small later changes | three or four copies on those cores | 10 of 10 | 24 to 94 s |

Two more runs are void: their folders were deleted by hand while they ran. In the run of 94 s the nodes were down after 10 s, and all but 18 copies were made within 2 s of that.
The rest took 70 s, probably for replays at little more than one iteration a second. A cluster that is slower still would fail the test.

With `keep_every=1`, third copies are now made during a quick run. In one comparison on overloaded cores that took 29 ms of processor time an iteration, against 21. It has not been timed on idle cores.
