# 1022. Attacks on the fixes of stalls

Status: current

Area: leaders and links

These fixes had only been read, or had no attack on record. Someone who wrote none of them staged each sequence on real nodes, once. One found a limit that stays ([1021](1021-waits-beside-a-slow-run-still-double.md)).

| fix | sequence | outcome |
|---|---|---|
| 897 | a slow run overstays four times. In between, all nodes are killed, the run is cancelled and begun again, and the leader is killed | the count outlasted all three, and no ledger differed. The other user's waits doubled: 1021 |
| 913 | a tag of 32 blocks, a drain from eight machines to two, and a fork of 10 blocks that outlives its parent. Batches then fill the reservation, and a node restarts | both simulations ran past their anchors, with the right cells |
| 986 | a disk is emptied beside a run, on links of 2 MB/s | repair took 36 s, and the run kept about a third of its rate |
| 986 | the same on links of 0.5 MB/s | repair took 88 s. The run kept an eighth of its rate, and once made no commit for 15 s. Only the restarted node was ever late |
| 630 | shards postpone each other, while the run is cancelled, one node is paused and another is killed | the digest of a calm run |
| 663 | all nodes are killed twice while batches fill disks that hold chains, once with a disk full | the run went on, and the idle simulations were right |
| 667 | two simulations that only just fit reach their anchors together, and a node is killed there | both reached iteration 110 within 51 s, and were right |
| 668 | two tags keep the same batches. One goes, the other is forked and goes, and the cluster restarts | the fork counted every row, and the batches were then freed |
| 669 | three rolling restarts of five nodes, each as soon as the last is healthy, under new and repeated batch ids | no call failed, and each row counted once. The disks were not slowed |
| 674 | six tags of a running simulation, each just after two nodes were paused for up to 12 s. Then two disks are emptied | each tag took under 5 s, and was right |
| 675 | disks of 40, 20 and 20 MiB, of 60, 60, 10 and 10, and of 60 and four of 12, filled until 100 rows are refused | each cycle ended, and counted every row |
| 676 | a batch that fits an empty disk, but finds too few disks with room, is retried for 15 s beside a forecast | it was refused, and no iteration took over 0.1 s |
| 678 | the limit on files falls below the size of the stores between two starts, and again under running nodes | no node died, commits stayed readable, and work went on after a `delete` |
| 691 | all nodes restart at iteration 48 on one core, and four readers start with the run | 208 MiB of 256 |
| 786 | the first `run(timeout_s=1)` of a new model, with every node paused | it returned after 3 s, since the cross-check first waits 2 s |
| 636 | the tiny benchmark's forecast day, with its 40 readers and the default retention | right |

## Tests without their fixes

The tests of 636, 668, 673, 674, 675, 785 and 786 each failed with the fix taken out. Those of 663, 664, 667, 676, 677 and of forwarding in 634 failed with their planted bugs in the run of
[979](979-planted-bugs-that-were-missed.md). [973](973-tests-that-fail-without-their-fixes.md) has the other stalls.

## What the simulator requires during faults

We read the code again. Paths are within `crates/simulator/src`.

| requirement | where |
|---|---|
| one-way cuts, closed ports, lost large packets and cuts between groups | `nemesis/links.rs`, both for a while and lasting |
| hung reads | `hinder_reads` and `afflict` in `nemesis.rs` |
| a batch, three commits and reads of each simulation while a fault lasts | `recover` and `work_through_a_partial_partition` in `run.rs`. `tests/seeds.rs` requires that some seed commits then |
| each disk's bytes against the reservation | `check/accounts.rs`, once in each run, after healing |

[894](894-the-simulators-checks-against-0-2-0.md) and [914](914-five-checks-made-strict-again.md) say what these leave out.
