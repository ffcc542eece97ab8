# 820. What was taken from the unreleased work, and what was left

Status: current, and extended by [974](974-the-documents-and-the-journal-checked.md) and [977](977-every-entry-of-the-unreleased-work.md), which accounts for every entry

Area: checks and costs

The work that ended at 924554cb (kept as c66de0b) mixed fixes with features and speed work, and none of it was released. The tree was put
back to 9c3e70b. The numbers below are of entries in that commit's journal: `git show c66de0b:journal/README.md`. The list was made from that
journal, its changelog and the changes to existing tests. Not all 796 changed files were read.

## Taken

| what was wrong | entry | the test |
|---|---|---|
| A replay was preempted for ever, because its estimate of memory depended on what was open | 329 | a new scenario in `memory.rs`, which failed on six seeds of six. The estimate is now that of [696](696-admit-by-the-busiest-node.md) |
| An old cluster restarted more slowly than a young one | [328](../328-what-slowed-an-old-clusters-restart.md) | the ageing run of `make soak`, which has not been repeated on this tree |
| The client could not read a coordinate with two dimensions, or a scalar with a dimension's name | 540 | `test_a_store_shows_its_names_coordinates_and_attributes`, which failed on the first |
| The cross-check lost its time limit in a generator that was being closed | 540 | `test_the_time_limit_is_not_lost_in_a_generator_that_is_being_closed`, which failed |
| The test of crashes signalled threads that had not begun their jobs | 470 | its assertions are unchanged |
| `crash_all` could crash the majority that a join needed. The HTTP tests took their memory from the machine's | 530, 540 | the same |
| The aged ledger's test took wider integers for growth. A fuzzed tag could rightly get 507. A debug assertion in redb came before its checksum | 540 | the first now requires an equal number of values |
| A relay scenario no longer reached its rule. Three tests of quotas had been dropped | 470, 530 | `relays.rs`, `test_quotas.py` |
| Cargo joined two copies of an alias, and each process compiled pandas | 540 | none |
| The checker said that a node "left with its vote", when the voter had lost its disk at another address | 541 | none: the seed is of that tree |

**The checker of drains** was wrong on seed 1798862102796098 of that tree, and was not mended there. A node decides that it cannot drain, and may apply
more entries before the simulator sees the decision. The checker now also accepts any ledger that the node held during that advance.
Seeds do not carry over between the trees, so this was not reproduced.

The fixes for voters, failing reads, wrong bits, drains, metrics and exports (325, 327, 329 to 332, 460, 461, 492, 500, 541) belong to the entries of those bugs.

## Left

| what | entries | why |
|---|---|---|
| The cycling service, vectors, exact sums, stages, assignments, probes, series, the archive, rescues and stop rules, with the fixes to them | 326, 380 to 430, 480, 490, 491, 500 | features |
| Slack, trials of links and disks, stencils, pacing beside a forecast and its speeds | 340 to 353, 361, 371, 450 to 452, 462, 510 | speed |
| The planner's price of an ordered transition, and learning prices in short cycles | 470, 493 | they improve the balance, and change no answer |
| A busy file shrinks sooner | 360 | it already stays within its budget, and shrinks after scrubbing |
| One formula for quotas and reservations | 370 | a reorganization |

That journal also lists defects that it did not mend, and whose causes may be here too. This entry did not stage them: a silent node
is marked up by a rising timeout (530), a healthy node is declared slow (452), 100 failed forks of a large model leave memory
that no pool counts (324), and two audits on two cores did not settle in time (324).
