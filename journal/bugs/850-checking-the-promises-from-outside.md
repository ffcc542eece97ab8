# 850. Checking the promises from outside

Status: current

Area: checks and costs

Two programs recorded what clients sent and got while real nodes failed: the independent recorder that had audited 0.2.0, and
`make audit`, which now has that recorder's kinds of fault and judgment ([851](851-one-auditor.md)). No run gave a wrong bit, lost a commit,
batch or tag, applied a late change, or passed the limit on memory. Three runs shared four busy cores.

## The recorder

It made 27 runs, with 452,115 requests, 91,554 acknowledged batches and 271 faults. It was given `declare-lost`, and the faults behind the known bugs.

| commit | seed | cluster | requests | faults | broken: note |
|---|---|---|---|---|---|
| 8b0bba22 | 8101 | 5 nodes | 14,303 | 12 |  |
| 8b0bba22 | 8102 | pair | 9,965 | 11 |  |
| 8b0bba22 | 8103 | disk 3 nodes | 15,876 | 17 |  |
| 8b0bba22 | 8104 | 5 nodes, chosen faults | 11,460 | 7 |  |
| 8b0bba22 | 8105 | memory 3 nodes | 11,329 | 4 | P25: 1 |
| 8b0bba22 | 8106 | shared 6 nodes forecast | 9,205 | 5 |  |
| 8b0bba22 | 8107 | 3 nodes early-drain flood | 21,716 | 7 |  |
| 17fd41a2 | 8108 | 11 nodes forecast | 25,499 | 6 |  |
| 17fd41a2 | 8109 | 3 nodes, chosen faults | 17,432 | 11 |  |
| 17fd41a2 | 8110 | pair, chosen faults | 16,141 | 8 | P25, P42, P45: 2. P1, P26: 3 |
| 17fd41a2 | 8111 | 5 nodes, chosen faults | 10,974 | 12 |  |
| 17fd41a2 | 8112 | disk 5 nodes forecast | 17,548 | 12 |  |
| 17fd41a2 | 8113 | 3 nodes, chosen faults | 11,327 | 13 |  |
| 17fd41a2 | 8114 | 4 nodes flood | 30,930 | 15 |  |
| 17fd41a2 | 8115 | shared 10 nodes early-drain | 13,235 | 9 |  |
| 17fd41a2 | 8116 | memory 5 nodes forecast | 12,894 | 5 |  |
| 17fd41a2 | 8117 | 48 nodes | 11,892 | 14 |  |
| 17fd41a2 | 8118 | 7 nodes early-drain | 9,161 | 8 |  |
| 17fd41a2 | 8119 | pair, chosen faults | 23,069 | 19 |  |
| 692b025e | 8120 | 5 nodes | 19,550 | 11 |  |
| bedfdcbf | 8121 | 3 nodes, chosen faults | 29,020 | 16 |  |
| bedfdcbf | 8122 | 3 nodes, chosen faults | 28,308 | 13 |  |
| fb59568f | 8123 | memory 3 nodes | 12,382 | 9 |  |
| fb59568f | 8124 | 5 nodes forecast | 16,515 | 9 |  |
| fb59568f | 8125 | disk 4 nodes flood | 33,525 | 8 |  |
| 4bf89760 | 7303 | memory 3 nodes | 11,544 | 3 |  |
| 4bf89760 | 8126 | pair, chosen faults | 7,315 | 7 |  |

## `make audit`

It made 10 runs, with 265,367 requests, 39,176 acknowledged batches and 81 faults.

| commit | seed | cluster | requests | faults | broken: note |
|---|---|---|---|---|---|
| 8b0bba22 | 8201 | 5 nodes, chosen faults | 23,780 | 7 | P32: 4 |
| 8b0bba22 | 8202 | pair, chosen faults | 11,998 | 9 |  |
| 8b0bba22 | 8203 | disk, chosen faults | 26,689 | 3 |  |
| 8b0bba22 | 8204 | 5 nodes early-drain, chosen faults | 34,335 | 6 |  |
| 17fd41a2 | 8205 | memory | 19,512 | 4 |  |
| 17fd41a2 | 8206 | shared forecast flood | 23,035 | 5 |  |
| 692b025e | 8207 | 4 nodes, chosen faults | 14,217 | 9 |  |
| 692b025e | 8208 | 3 nodes flood, chosen faults | 47,063 | 10 |  |
| fb59568f | 8209 | pair | 26,008 | 20 |  |
| fb59568f | 8210 | plain | 38,730 | 8 |  |

## The violations

1. With too little memory for all runs, each whole read of a superseded commit timed out at 10 s, for 120 s. The leader's log showed the replay advancing
   at the head's pace, so this was put down to the busy cores, and nothing was changed. Three later runs of that profile had no violation.
2. A pair waited for `declare-lost` after one disk was put back to a copy from before its present voter. Nothing was lost, and one declaration ended each of ten such waits in seed 8119.
   In one of them the other node had kept running: that has a fix in [615](615-what-the-simulated-operators-do.md), which no later run here met again. If both nodes restart, the wait is **still open**. It has
   the cause of the known issue of a restarted pair with an empty disk.
3. The recorder was wrong. It required a pair to refuse work after a loss even when the emptied node was running, which P42 lets the survivor refill.
   That interval is now judged only while the emptied node is stopped.
4. The new part of the audit was wrong. It forbade 507 for an owner's new simulation while only one disk could be written. The audit has always allowed that for other new simulations.

A run that is not in these tables, seed 7303 on 1fa0057f, broke P6: a pinned commit answered 410. [685](685-an-expired-lease-keeps-its-two-copies.md) has a fix for the likely cause.
The same seed then held once, which shows little, since a seed does not fix the timing.

## Upgrades

Four busy clusters of 0.2.0 were stopped during open runs, with live batches, tags on consecutive commits, forks and an ordered model. Each was opened by the new nodes,
resumed by its script, and run on. Its commits were compared with the reference, and again after a restart, before which it lost as many disks as it may (the pair lost none). All bits were equal.

| commit | nodes | stopped by | batches | tags | forks | commits compared |
|---|---|---|---|---|---|---|
| 8b0bba22 | 5 | SIGINT | 2,448 | 20 | 5 | 55 |
| 17fd41a2 | 3 | SIGKILL | 2,681 | 20 | 8 | 64 |
| 17fd41a2 | 2 | SIGINT | 3,132 | 24 | 7 | 67 |
| 17fd41a2 | 5 | SIGINT, and one node killed just after SIGTERM | 2,132 | 18 | 6 | 55 |

## The other promises

The recorder does not judge P15, P52, P54, P55, P57 and P61 to P78. On fb59568f, 397 of 398 of their Python tests passed. The other, of a module that is too
costly to compile, passed after 7a8e3654. Their Rust scenarios, and the tests of hostile modules and of certificates, passed in CI on e679c098. P57 held on real
processes, for the wall clock. Not run: the tests on ARM, the fuzzers, the random models, and most of `tests/model`.

The list has the same 78 rows as at 0.2.0. P49 names the new command. P72 exempts the new route `/v1/proof`, which a client must call before it sends its token.
