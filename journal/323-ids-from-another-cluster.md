# 323. Six lost or forked histories came from another cluster's voter ids

Status: replaced by 602

## The problem

`STRATUS_SEEDS=10000 STRATUS_FIRST_SEED=7000000 cargo simulate-consensus random_faults` lost or forked commands in six
seeds. They appeared with journal 311, so we suspected an old disk beside swapped addresses. That guess was wrong. All six
begin in the same way:

1. Addresses are swapped, and one node is given the disk of voter 1.1 of another cluster.
2. That node looks for its own partners, 0.1 and 1.2. Since journal 311, a node that has moved does not show that a disk is
   lost. So the node waits, where it used to refuse, and the real cluster's leader cannot recruit it.
3. The simulated operator collects the missing ids from every waiting node, and restarts the real cluster with
   `--lost-voter 0.1,1.2`. The real cluster had a leader and had named nobody. Its own 0.1 and 1.2 are different disks.
4. The option stays on. A restarted voter that has not heard from such a voter counts it as an empty disk.

The last phases of each seed then spend the whole allowance of bad disks:

| seed | empty | old | declared lost, silent, and holding the commits | result |
|---|---|---|---|---|
| 7001249 | node 1 | node 4 | 1.2 | 3 commands lost |
| 7002836 | node 3 | node 1 | 1.2 | 3 lost |
| 7003292 | node 3 | node 0 | 1.2 | 3 lost |
| 7004006 | node 3 | node 4 | 1.2 | 3 lost |
| 7007714 | node 3 | node 1 | 0.1 | 15 lost |
| 7006454 | | node 1 | 0.1 and 1.2, behind a partition | forked |

Each is three bad disks among five voters, and two are promised. The operator also broke two rules of `docs/consensus.md`:
give the option only for a disk that is really gone, and take the ids from the voters that get the option.

## Options

| option | why not |
|---|---|
| no foreign disks in seeds that swap addresses | removes a fault that is within the limits |
| give the foreign ids to the foreign node alone | it keeps the option after it is recruited, and then applies it to the real cluster |
| ignore a declaration about a voter that is silent but alive | cannot be told from a lost disk, which is why the option exists |
| put the cluster's id into the argument of `--lost-voter` | would make this mistake harmless. Not done: it changes the option and the status, and needs tests on real processes |
| **the simulated operator empties the foreign folder** | chosen. It is the documented remedy |

This needed no change to the consensus code, and no fault was removed. The operator acts at the same moment and under the same
condition as before. Its ids now come only from nodes of the real cluster.

## A real stall that the next sweeps found

Seeds 7002381, 8001170 and 8008914 elected a leader that never committed. A pair had lost a disk, and then lost the
replacement during the joint membership `{A, B}, {A, C}`. The operator rightly declared B and C lost. But the leader
acknowledged entries for only one lost voter in the whole membership, so one set never had a majority. Nothing was lost.

The leader now chooses one lost voter in each set that has lost half of its voters. It prefers a voter of both sets,
because no set may count two: a set of four would then commit on one disk. The model checker has the same rule.

## A planted bug that planted nothing

`voter-id-given-to-another-disk.patch` passed 2,000 seeds. It looked for the verdict `Displaced` among the counted answers,
but that verdict is dropped before the count. It now treats a missing answer with a report as another disk, and fails 11
of the first 2,000 seeds, the first of which is 170.

## The sweeps afterwards

With these changes and those of commit 6415c72, no seed fails among 10,010 from 7000000, 12,000 from 8000000, 10,000 from
9000000 and 10,010 from 10000000. Since that commit the simulated operator takes `--lost-voter` away before it restores a
copy from before the replacement, so the sweeps say nothing about that case.

## What is left

A person can make the same mistake if two clusters have the same certificates. `docs/consensus.md` now warns of it.
