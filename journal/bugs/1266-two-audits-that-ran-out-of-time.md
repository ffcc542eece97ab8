# 1266. Two audits ran out of time on a starved machine, and readers can keep a tag waiting

Status: current

Area: memory

Two audits of [1265](1265-attacks-on-the-last-memory-fixes.md) broke P25. Their records and logs were read. **Neither shows a stall, but one shows an unfair order, which stays open.**

**The machine.** The 1,000 nodes were not the cause: they began 30 s after one verdict, and 10 s before the other. The load was spinning processes, ten audits at once and builds.
Each of the six nodes had a step running or queued for 199 to 300 s (`computing_s`), and those steps used 2.2 to 3.0 s of processor time (`step_s`). Writes took 42 to 101 s.
In both records, the small simulations kept committing throughout the wait, and the leader did not change once the faults had ended.

**Seed 13720308: its turn came late.** Six large runs shared the memory in turns of 20 s. In its turn, `big0` made three of the four iterations that it had been asked for.
The leader then planned for `big1` to `big5`, at 142, 166, 188, 210 and 232 s, and for `big0` again at 241 s. It was computing at the verdict, at 245 s, and finished. That is the order that P59 promises.

**Seed 35355615: the tag waited for other replays.** It named commit 96, which was not on disk. It was logged, but a tag is answered only once its commit has all its copies, and each attempt gets 503 after 15 s.
A simulation has one replay at a time, and these ran at about one iteration in three seconds. The leader's plans show one at iteration 67 at 224 s, after a read of commit 77.
A read of commit 66 arrived at 235 s, 52 s after the tag, and a replay was back at 51 at 240 s. Later ones were at 67 at 278 s, and at 101 at 311 s. The logs do not name a replay's goal, so that is inferred.

**The bug.** The oldest wanted commit is replayed first (`review_replay` in `coordinator/recovery.rs`). So a tag, a fork or a read waits for as long as others keep asking for older commits of that simulation.
`readers_of_older_commits_keep_a_tag_waiting.py` stages this with no fault: the tag waited in three runs of three, until the readers stopped. A tag of a commit older than theirs was answered at once.
0.2.0 has the same rule, and showed it in one run of three. So 1222, 1240, 1260 and 1302 are not its cause. Nothing is lost or wrong.

**Not fixed, and no fix was tried.** Putting tags first is one line, but under disk pressure a reader's replay is what frees an old anchor, and a tag that cannot get room would then block it.
The order of arrival needs new state in the leader. Neither could have had the simulator's long sweep.

**Both seeds were run again** on a later node and a less loaded machine. They kept every promise, with 3.4 and 3.7 times as many iterations. That alone proves nothing.

**Three later audits of that batch are void** (73958568 on 3 and 5 nodes, 86193901 on 5). All their running nodes began to drain at the same instant, on a signal that the recorder had not sent.
They exited with 3, as documented (counted against P32). One cluster had just lost two of five disks, and waited for `declare-lost` after that restart (P28).
