# 977. Every entry of the unreleased work, accounted for

Status: current

Area: checks and costs

This completes [820](820-what-was-taken-from-unreleased-work.md). All 54 new journal entries of 924554cb (kept as c66de0b) were read, with its list of open defects and its changelog.
So were the subjects of its planted bugs and the names of its new tests. It is kept as one commit, so its own commit messages could not be read, and its code was read only where those pointed.

## Its fixes

| its entry | what was wrong in 0.2.0 | here |
|---|---|---|
| 325 | a disk that failed every read lost its records | 660, 672, 681 |
| 326 | one bad file stopped `stratus run`, and old files were sent again | 792 |
| 327 | metrics without a leader, and the forecast's series | 631, 734 |
| its changelog | refusals were not logged, and a node's files were not private | 724, 725 |
| 328 | an old cluster's slow restart | 328 |
| 329, 330 | a declaration of loss was replayed, named another cluster, or was cancelled by hearsay | 602, 611 |
| 329 | a replay was preempted for ever | 696, 701 |
| 329, 331, 460 | a machine got two votes, or one recruit replaced two voters | 603 |
| 332 | a late wrong block was claimed | 661 |
| 332 | an unverified base was never counted as a copy | 662, 674. Its scenario passes here, and is now `an_unverified_block_under_a_kept_difference_gets_its_third_copy` |
| 351 | a paused node's neighbour was blamed | 634, and **[975](975-a-paused-nodes-neighbour-was-blamed.md)** |
| 360 | the benchmark kept every commit | 636 |
| 370 | quotas left out unsealed ids and each block's page | 730 |
| 381 | `Sum()` lost small values with no warning | 764, 765, 941 |
| 400 | a load could mix the parts of two initial states, which it only notes | 810 |
| 461, 492 | a wrong base stopped every later replay | 971, and **[976](976-a-wrong-base-outlived-a-restart.md)** |
| 470, 530, 540 | tests, the client's coordinates and the cross-check's time limit | 820 |
| 500 | an interrupted or unflushed export | 793 |
| 500 | a fork could not be repeated | 972 |
| 541 | five voters became four, and a drain took the last sound copy | 601, 666 |

## Its open defects

| defect | here |
|---|---|
| a replay can stop once more than it needs to | narrowed by 976, which lists what remains |
| the checker of drains, on seed 1798862102796098 | 820 |
| 100 failed forks leave memory that no pool counts | 731 |
| a rising timeout marks a silent node up | 635 |
| a healthy node is declared slow | 647, 895 |
| no drain ends while a voter that has just moved is down | such a voter keeps its seat here too (601). A drain that waits for a machine that is down is a known issue |
| two audits on two cores did not settle | one failed again ([978](978-a-fourth-check-from-outside.md)), which led to [986](986-repair-fell-behind-a-run.md) |
| the other nine | they are in its features: rescues, restores from an archive, stop rules, bookings, assignments, series and `keep_every` |

## Tried here, and not a defect of this tree

| its entry | the suspicion | what this tree does |
|---|---|---|
| 401 | a column of dates is rounded in a field of 32 bits | it refuses the column |
| 500 | a fork that leaves out a later batch hides a batch of its own | its own batches get new sequences, and are listed and applied |
| 500 | two compiling threads fail in Python 3.11's parser | compiling a small model does not call the parser |

## Left

| its entries | what | why |
|---|---|---|
| 327 | a certificate is renewed without a restart, and a systemd unit does not start a drained node | features |
| 326, 380 to 395, 400 to 403, 410, 420, 430, 480, 490, 491, and the rest of 500 | the cycling service, vectors, stages, assignments, probes, series, the archive, rescues and stop rules | features, and fixes to them |
| 340 to 342, 350 to 353, 361, 371, 450 to 452, 462, 493, 510 | slack, trials, the order of a rebuild, and how speeds and prices are learned | speed. That includes speeds that were measured while blocks moved, or on small experiments |
| 360 | a busy file shrinks sooner | it stays within its budget |
| 370 | the quota charges a replay to a simulation with no retention | it errs on the safe side |
| 372 | child processes and the ledger are in the memory pool, and a step that can never fit is refused at creation | the guide states this tree's rules: children have their own limits, the ledger is measured as `other`, and such a step pauses or fails only its own run |
