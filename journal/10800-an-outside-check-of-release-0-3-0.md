# 10800. An outside check of release 0.3.0

Status: current

[The last check](9900-an-outside-check-of-reads-rooms-and-faulty-machines.md) left out the archive, old disks, upgrades, power cuts, and flips in halos and rows.
A model that wrote none of Stratus tried those together with the newest features, with a client outside this tree. It repeated the check on the release's last code, eabae1cb.

**No promise was broken.** One fault beyond them gave a wrong commit, and the guarantees now name it.

## The promises

| source | what was held against the record |
|---|---|
| commits (P2, P8, P30, P43) | a history has no gap, only grows, and stops where it was asked to. That includes kills of all nodes and power cuts |
| answers (P9, P10, P13, P27, P65) | every digest, read and product equals the check's own arithmetic. "The newest" is never older than an answer that had ended |
| batches (P17 to P19, P21, P22, P80) | each is listed once with its first acknowledgment, and joins no iteration that was committed before it was sent |
| keeping (P3, P4, P6, P40) | retained and tagged commits are readable. A slow reader keeps its commit when a second reader lets go. A fork has its commit's cells and batches |
| disks (P16, P42, P44, P45) | nothing is lost with empty, damaged or old disks. Voters that were all copied back answer nothing, and a newer folder is not overwritten |
| progress (P25, P28, P29, P32, P33, P51, P52) | commits go on during a fault, copies return, drains end, and no node ends by itself |
| rooms (P79, P110) | a room or the witness is destroyed, killed or cut off |
| faulty machines (P112, P113) | one flipped bit, or wrong rounding, changes no commit, and no sound node is called faulty |
| upgrades (P71) | folders and an archive of 0.2.3, killed in mid-work, go on with the same bits |
| the archive (P82) | all disks are destroyed in mid-work. A new cluster restores at least what was reported as archived while one of its nodes is killed, and runs on |

## The method

Three to seventeen nodes had their own addresses in a network namespace. Packets were dropped with nftables, and links were capped with `tc`. Power cuts and flips used the tests' tools.
The nodes shared three or four cores of an AMD Zen 5 with the client, under a load average of 35 to 125. In the last nine runs every second node computed with AVX2, and the others with AVX-512.

Up to four simulations ran at once. They were storms of three sizes, one with `verify="all"`, a mesh, and a periodic stencil with missing values, integers and assignments.
Threads sent batches, cancelled, tagged, forked, read and derived. C and NumPy computed every commit again from the acknowledgments. Five falsified records were each caught under the right promise.

| build | runs | requests | faults | commits | reads and products compared | forks |
|---|---|---|---|---|---|---|
| b936f540 | 12 | 16,382 | 119 | 29,473 | 10,903 | 117 |
| 7a9a23cd, c45a0f6d and 1c52556d | 7 | 9,175 | 52 | 13,668 | 6,525 | 67 |
| eabae1cb | 8 | 8,347 | 55 | 16,663 | 5,691 | 63 |
| all | 27 | 33,904 | 226 | 59,804 | 23,119 | 247 |

Fifteen runs ended in a restore, and two began on 0.2.3. There were 127 single flips in cells, halos and rows. In seven of seven tries, [a newer folder](10601-a-folder-knows-how-far-it-got.md) that started after the election stayed out of copies that had been made while the nodes ran.

Three runs did not hold. Two had several flips at once, as below. In the third the check's own script left four of five disks old, which is beyond the limits. That cluster waited, and named the batches that it lacked.

## What was found

| find | outcome |
|---|---|
| Flipping one bit in up to three cells of one node gave a wrong commit, with no doubt and nobody named. Two opposite flips in one block did so again on purpose: they cancel in [the plain sum](9600-checksums-that-follow-a-step.md). Only a later replay noticed | the guarantees now list it among the faults that go unnoticed |
| On 17 nodes, the rule for starved machines left out a node that the check had not slowed, and neither of the two that it had. All shared four busy cores | it cost no answer. Whether that node was really starved is unknown |
| After two lost disks, copies took 79 s to return in one run on the last code, beside other work on its cores. They took at most 32 s in three repeats, as on b936f540 | put down to the load |
| The guide to products did not name two packages that it needs | it does now |
| `stratus archive set` needs a folder that exists | its guide now says so |

A scientist's script went from the wheel of 24fbd98e and a CSV file to an analysis and maps. An operator's set up two rooms with a witness, and replaced a disk, a room and the witness.
Both followed the documents, and only the last two rows stopped them.

## The older reproductions

On b936f540, 271 of the 281 scripts of earlier checks passed. The other ten are outdated on purpose, and [each has a test](7950-a-second-reading-of-the-changed-checks.md) that is as strict.

| scripts | why they fail | the test |
|---|---|---|
| five histories of drains, racks and lost disks | `declare-lost` needs `--machines` | `test_nothing_is_lost_with_two_disks_or_a_rack` |
| the founder's first image | the same | `test_an_image_with_the_permission_to_found_and_an_empty_folder_make_no_cluster` |
| an index in a default id | it is refused, with the edit | `test_an_index_tells_the_files_of_two_cycles_apart_with_kinds_too` |
| a repeated rule after bookings | the same | `test_a_booking_from_before_a_rule_is_no_new_input` |
| a late cycle with a bad file | metrics need a token | `test_a_late_cycle_in_which_a_file_is_set_aside_is_shown_as_late` |
| small racks after a power cut | the wait is a stated limit | `test_the_status_says_beforehand_whether_a_power_cut_may_need_a_declaration` |

The first six also pass unchanged once their helper gives `--machines`. With that, the 90 scripts about members, power, leases, storage and the archive ran again on eabae1cb. All passed but the small racks.

## The tests that changed

We read every change to an existing test between b936f540 and eabae1cb, and the 22 tests whose names went between 46772f54 and b936f540. The 55 that went before were left to 7950. All but these are as strict as they were, or stricter.

| test | verdict |
|---|---|
| two of `stolen_time.rs`, and the meter's test of an idle disk | removed with the code that they tested |
| the chain's patience, the twins after a loss, the very slow node, two racks, and the choice of three or five states | each now requires a rule that was changed on purpose, and as exactly |
| `a_machine_that_is_far_too_slow_for_its_open_iterations_*` | it requires that the machine loses all its blocks, and no longer that it is called late |
| `uneven_nodes_become_even_*`, and the machine that returns empty | 9900 found them looser. Their first limits and hosts are back |
| the audit on labelled racks | it takes two machines at once again. Its drains of several machines still need a cluster with no labels |
| `a_flipped_total_is_found_and_is_not_updated_by_a_difference` | the flip is now found by the next step, and not before it. A new test covers a step that stops early |
| the random models' power of a negative number | the same expression, written so that it fails on its own line |

## What was not checked

- Real networks and separate machines, and any time or memory limit. The longest pause in commits beside one fault on up to seven nodes was 17.5 s, after a lost disk on links of 60 Mbit/s.
- Which coding each record had, and a disk that is slow enough to change it.
- S3, quotas, tokens, statistics, probes, member files, the cycling service, `stratus rescue` and backups, except by the older scripts.
- Flips in totals or during a step, and a faulty machine that only samples find.
- The wheel of 0.3.0 itself, and whether the planted bugs are still caught.
