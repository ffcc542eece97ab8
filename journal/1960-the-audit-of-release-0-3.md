# 1960. The audit of release 0.3

Status: current

**Problem.** [Earlier audits](1843-auditing-racks-twins-and-restores.md) of this release left out clusters of over 34 nodes, the scenarios `disk` and `shared`, and an upgrade from 0.2.0.
Reading the promises beside the checks showed further gaps. The audit's author, a model, wrote none of the product's code.

| gap | what the audit does now |
|---|---|
| Every audited assignment was under 1 MiB, and so had one piece. "Whole, and from one source" (P80) could not have failed | Two sources race for one id, from two clients each (`rivals.py`) |
| No batch was set aside (P22, P34) | Experiments overflow a statistic, set the batch aside and go on. This found A1 and A3 |
| No drain began while other machines were down (P51) | Two new faults. One reproduced the known wait beside a rack, and the other found A2 |
| No audited run was alone with twins for a whole cycle, so [relief](1870-relief-within-a-cycle.md) never applied | `--paced-cycles` slows a node until a block moves, and destroys its old and new runners |
| No batch was large enough to cross a chain in parts | `--large-batches` has batches of 4.8 MB |
| P52, P68, P70, P72 and P75 had only their authors' tests | Restarts in turn, exports, a wrong token, and a search of the logs for the right one |

## What it found in the product

No record shows a loss or a wrong bit. A run that does not settle ends without its last reading of every retained commit, and the audit counts it against each promise of its last fault.

| | promise | finding | now |
|---|---|---|---|
| A1 | P3, P34 | After `set_aside`, series and diagnostics called retained commits expired, and `read(slice(None))` silently began at the set-aside | fixed in 65e29b9f |
| A2 | P51 | Beside two machines of six that were down, a drain did not end under load. It ended 4 s after the load stopped. Hedged uploads kept giving the node new data | fixed in 88433745 |
| A3 | P40 | A fork of a commit from before a set-aside did not know the later batches | `without=` is fixed in 2915edc7. `later_batches=True` became a documented refusal, which the audit now avoids |
| A4 | P25, as the audit judges it | After two minutes of lost packets, one of three 128 MiB nodes stayed `late` for 124 s, until the audit gave up. Commits went on, and no copy was lacking | **open** |
| A5 | P3, P68 | Two restarts of the whole cluster within one read made a lazy Dataset raise `ExpiredError` for a retained commit. The client took its lease again only once | fixed in 8405dd25 |
| A6 | P25, as the audit judges it | After a restart of 100 nodes with disks of 30 MB, up to 28 were `late` at once, and the cluster did not settle in 120 s. Commits fell from three a second to under one | **open** |

**The cause of A4 is not known.** The quarantine was at most 20 s. A slow node stays so while it is over a third busy, or fails its trials, and the log shows neither. That run shared four cores with a
cluster of 48 nodes. In two further stagings the node came back after 12 and 38 s. No test shows it.

**In A6, single disks kept filling,** about 90 times in three minutes, against three times before the restart. Just before it, each node had at most one block. After it, plans changed between about 72 blocks and
up to 410, with as many as 36 on a node. We did not find out which of the two causes the other. The scenario was sized for 128 nodes. No test shows it.

## Where the audit was wrong

| | mistake | replacement |
|---|---|---|
| T1 | Of 100 nodes, twelve stood behind one Python proxy. The leader rightly found them slow, so the cluster never settled | Above 12 nodes, cuts drop packets. Every link can now be cut, and five more faults apply. No limit changed |
| T2 | The twins' drill connected before the nodes had left their certificates | It gives `ca=` |
| T3 | After `restore_all`, it expected a folder from before the restore to rejoin. P55 forbids that | It requires the refusal and its message, and then empties the folder |
| T4 | The first drafts of `rivals.py` and `--paced-cycles` had slips, and could not run | Corrected |

## The last round

1e4dfa78 has the same node program as 5d581335, byte for byte, and a later client. Runs marked 8405dd25 had that commit's client, and the same node program again.
There were 35 runs, 266,884 requests and 161 faults of 68 kinds, and 4 runs failed.
Each seed was new, unless the row says otherwise. The machine had a load of 200 to 330, and the audits together got as few as four cores. So most runs drew only a few of their faults.

| engine | options | seed | requests | faults | result |
|---|---|---|---|---|---|
| 5d581335 | `--wrong-twin` | 872577 | not counted | 1 | held |
| 5d581335 | `--scenario experiments --duration-s 150` | 584370 | 3,974 | 5 | held |
| 5d581335 | `--nodes 11 --duration-s 100` | 808862 | 4,754 | 2 | held |
| 5d581335 | `--scenario disk --duration-s 150` | 433120 | 5,393 | 3 | held |
| 5d581335 | `--scenario shared --duration-s 180` | 741614 | 7,561 | 2 | held |
| 5d581335 | `--large-batches` | 434223 | 284 | 6 | held |
| 5d581335 | `--scenario memory --duration-s 120` | 980716 | 3,918 | 1 | **starved** |
| 5d581335 | `--scenario large --nodes 100 --duration-s 150` | 561468 | 7,664 | 1 | held |
| 5d581335 | `--scenario archive --duration-s 100` | 93908 | 7,587 | 7 | held |
| 5d581335 | `--upgrade-from 9c3e70b` | 100049 | not counted | 1 | held |
| 5d581335 | `--upgrade-from bce1a305` | 121661 | not counted | 1 | held |
| 5d581335 | `--scenario racks --duration-s 80` | 487405 | 7,473 | 3 | held |
| 5d581335 | `--scenario pair --duration-s 120` | 550949 | 24,080 | 10 | **T3** |
| 5d581335 | `--nodes 3 --flood --early-drain --duration-s 80` | 509112 | 5,959 | 5 | held |
| 1e4dfa78 | `--scenario pair --duration-s 120` | 550949 | 6,934 | 9 | held, after the fix |
| 5d581335 | `--scenario twins --duration-s 80` | 95343 | 5,886 | 5 | held |
| 5d581335 | `--scenario memory --duration-s 100` | 730223 | 6,795 | 4 | held |
| 1e4dfa78 | `--nodes 4 --duration-s 80` | 892451 | 3,953 | 4 | **A5** |
| 1e4dfa78 | `--nodes 5 --forecast --duration-s 80` | 929543 | 5,447 | 4 | held |
| 1e4dfa78 | none, as `make audit` | 212843 | 14,796 | 8 | held |
| 1e4dfa78 | `--scenario small --nodes 48 --racks 6 --duration-s 120` | 46429 | 12,618 | 4 | held |
| 1e4dfa78 | `--scenario small --duration-s 60 --faults drain_beside_two_down` | 756224 | 10,893 | 2 | held |
| 1e4dfa78 | `--scenario disk --duration-s 60 --faults lasting_full_file_system fill_all_file_systems` | 774724 | 7,554 | 2 | held |
| 1e4dfa78 | `--scenario tight --duration-s 80` | 859015 | 9,837 | 6 | held |
| 1e4dfa78 | `--scenario leases --duration-s 60` | 241481 | 4,778 | 5 | held |
| 1e4dfa78 | `--scenario families --duration-s 60` | 205788 | 6,246 | 2 | held |
| 1e4dfa78 | `--scenario experiments --duration-s 100` | 459880 | 5,899 | 8 | held |
| 1e4dfa78 | `--scenario storm --duration-s 60` | 406872 | 6,184 | 4 | held |
| 1e4dfa78 | `--scenario pair --duration-s 120` | 558397 | 7,918 | 15 | held |
| 8405dd25 | `--nodes 4 --duration-s 110 --faults fail_all_disks_but_one wipe_while_running lasting_kill fill_all_disks` | 119875 | 9,208 | 9 | held |
| 1e4dfa78 | `--scenario archive --duration-s 100` | 629114 | 10,610 | 6 | held |
| 8405dd25 | `--nodes 5 --duration-s 100 --faults restore_all roll_far_back` | 736283 | 10,498 | 5 | held |
| 1e4dfa78 | `--scenario large --nodes 100 --duration-s 240` | 571080 | 16,605 | 2 | **A6** |
| 8405dd25 | `--scenario disk --duration-s 1 --faults keep_everything` | 564301 | 13,915 | 1 | held |
| 8405dd25 | `--nodes 4 --duration-s 80` | 892451 | 11,663 | 8 | held, after the fix |

The starved run made 0.4 commits and 11 requests a second, beside six other audits. Its nodes kept turning slow, and `lacking_copies` was still falling when its 120 s ended.

**No run of this round checks** P61, P62, P64, P65, P66, P67, P69, P74, P76, P77, P78. [Their tests](../docs/promises.md) are their authors' own.
P82 is checked by rehearsed restores and undeletes, and not by a change of the archive's owner. P83 is not tried with a second simulation of the same name.

## Earlier runs

There were 37 runs, 343,471 requests and 185 faults. Some engines are merges of work in progress.

| engine | options | seed | requests | faults | result |
|---|---|---|---|---|---|
| 223f3884 | `--upgrade-from 9c3e70b` | 522876 | not counted | 1 | held |
| 223f3884 | `--scenario large --nodes 100 --duration-s 150` | 737456 | 6,390 | 1 | **T1** |
| 223f3884 | `--upgrade-from 9c3e70b` | 797354 | not counted | 1 | held |
| 223f3884 | `--scenario experiments --duration-s 60 --faults restart_in_turn wipe kill pause` | 435460 | 4,389 | 4 | **A1, T4** |
| 223f3884 | `--scenario disk --duration-s 300` | 650943 | 17,353 | 10 | held |
| 223f3884 | `--scenario shared --duration-s 300` | 372068 | 24,994 | 8 | held |
| 223f3884 | `--scenario experiments --duration-s 60 --faults wipe kill pause` | 539774 | 3,994 | 6 | **A1** |
| 223f3884 | `--scenario small --nodes 48 --racks 6 --duration-s 150` | 827021 | 14,416 | 3 | held |
| 223f3884 | `--scenario disk --duration-s 200 --faults lasting_full_file_system fill_all_file_systems keep_everything` | 846938 | 20,011 | 1 | held |
| 223f3884 | `--scenario racks --duration-s 120 --faults drain_beside_a_down_rack` | 570341 | 13,177 | 2 | held |
| 223f3884 | `--scenario racks --nodes 6 --duration-s 60 --faults drain_beside_a_down_rack` | 400884 | 8,774 | 1 | **P51, known** |
| 223f3884 | `--scenario twins --duration-s 120` | 926402 | 6,137 | 3 | held |
| 223f3884 | `--scenario archive --duration-s 150` | 431107 | 20,505 | 13 | held |
| 223f3884 | `--scenario large --nodes 100 --duration-s 150` | 239824 | 11,429 | 3 | held |
| 93ede5e7 | `--paced-cycles` | 520898 | not counted | 0 | **T4** |
| 93ede5e7 | `--paced-cycles` | 430737 | 399 | 9 | held |
| 93ede5e7 | `--scenario tight --duration-s 100` | 885551 | 11,378 | 9 | held |
| 45185116 | `--scenario small --duration-s 150 --faults drain_beside_two_down` | 206025 | 17,654 | 2 | **A2** |
| 45185116 | `--scenario small --racks 3 --duration-s 150 --faults drain_beside_a_down_rack` | 596734 | 17,501 | 3 | held |
| 45185116 | `--scenario experiments --duration-s 120` | 354335 | 11,572 | 7 | **A3** |
| dcbe5d1d | `--large-batches` | 200806 | 291 | 6 | held |
| dcbe5d1d | `--scenario pair --duration-s 120` | 984155 | 10,427 | 14 | held |
| dcbe5d1d | `--nodes 3 --flood --early-drain --duration-s 100` | 774928 | 13,067 | 5 | held |
| dcbe5d1d | `--upgrade-from bce1a305` | 340522 | not counted | 1 | held |
| dcbe5d1d | `--wrong-twin` | 165865 | not counted | 0 | **T2** |
| dcbe5d1d | `--nodes 4 --duration-s 120` | 315160 | 9,402 | 10 | held |
| dcbe5d1d | `--nodes 5 --forecast --duration-s 120` | 633111 | 12,468 | 1 | held |
| dcbe5d1d | `--wrong-twin` | 165865 | not counted | 1 | held, after the fix |
| dcbe5d1d | `--scenario leases --duration-s 80` | 577681 | 8,386 | 9 | held |
| dc2b9a16 | `--scenario experiments --duration-s 120` | 354335 | 8,392 | 3 | held, after the fix |
| dc2b9a16 | `--scenario small --duration-s 150 --faults drain_beside_two_down` | 206025 | 15,975 | 3 | held, after the fix |
| dc2b9a16 | `--scenario archive --duration-s 60` | 359190 | 6,985 | 7 | held |
| 066ebb55 | `--scenario tight --duration-s 100` | 67239 | 8,355 | 10 | held |
| e41cf2bb | `--scenario archive --duration-s 80 --faults restore_elsewhere kill wipe` | 647278 | 10,955 | 12 | held |
| e41cf2bb | `--scenario small --nodes 48 --racks 6 --duration-s 60 --faults rack_is_cut_off rack_loses_power` | 192161 | 9,217 | 2 | held |
| e41cf2bb | `--scenario memory --duration-s 80` | 872934 | 19,161 | 5 | **A4** |
| e41cf2bb | `--paced-cycles` | 679566 | 317 | 9 | held |

Two throw-away scripts also passed. One sent 32 rounds of chained 4.8 MB batches while two nodes were killed, paused, cut off or could not write. After the acknowledgments it killed every node, and destroyed a rack or two disks.
The other made 1,831 calls of experiments on a calm cluster with an archive.

## Tests that others changed

All were read, and accepted. These allow something that was refused before:

| commit | change | why it is fair |
|---|---|---|
| 5d581335 | The simulator also waits for batches to span racks before its next rack fault. The guarantees gained that limit, after a failing seed | It is the documents' meaning of "repaired", and the seed fails if the copies never move |
| c1fe1494 | A fuzz test lets the shared quota refuse a batch | The quota is documented, and the batch must succeed once there is room |
| 543ac07d | A Slurm test waits for a node's process before it connects | No time is promised for Slurm's queue |
| c3548541 | A description may differ in `instance` after a restart | That is documented, and is now required |
| 6f8d86d7 | A slow node's twins may move within a cycle | The design changed. Other twins must still stay |
| ad72f861 | Five planted late changes name a scenario, and not the random seeds | The scenario catches them. About 400 random seeds had not caught one |
