# 205. Epochs separate a restored cluster from the history that it abandoned

Status: current, and extended by 1640

**Problem.** Three machines were backed up at commit 10. A fourth was added, a bad batch was run, and the backup
was restored. The restored cluster then used the same simulation ids and iterations again. When the fourth node
came back, the ledger listed it as a holder of blocks by name, and the bad batch was in every later commit. No
error was reported. The same reuse affects everything else that has a counter in its name:

| reused | consequence |
|---|---|
| simulation id and iteration | a block with the wrong cells |
| incarnation and serial number | a parcel, archive file or module with the wrong bytes. A new upload under that id is also skipped, yet confirmed |
| node id and incarnation | a receipt from another node |
| Raft term and voter id | voters that were added after the backup have the newer log, win the election, and undo the restore |

**Options.**

| option | why not |
|---|---|
| A digest for each block in the ledger | It grows the ledger with the grid. It covers neither uncommitted blocks, nor parcels, nor votes |
| An epoch in each record's label | It covers records, but not votes, and not a node that was left running |
| Discard the data of every disk that the ledger does not know | A node that was removed and forgotten may have the last copy of a batch |
| Start terms from the wall clock, so that the restored log is the newest | Safety would depend on clocks |
| Only a command that gives restored folders a new cluster id | One forgotten step gives wrong answers silently |
| An epoch for every Raft term | The list of epochs is bounded, and elections are too frequent for any bound |

None of these was built; each fails on a case in the first table or on a promise.

**Decision.** A node cannot tell a restore from a restart, so the two are treated alike.

1. A leader that has not joined since its process started logs a random epoch in its first entry. The first
   leader after a restore is always such a leader. The ledger keeps the last 256 epochs.
2. A node saves the ledger's epochs in its folder before it writes any record of a new epoch.
3. A node does not join unless the ledger includes its folder's latest epoch.
4. Every message, those of consensus included, has the sender's latest epoch. Two nodes talk only if the epochs
   of one include the latest epoch of the other. So `crates/consensus` needed no change.

A refused folder is not emptied automatically. After a restore by mistake, it has the only copy of the newer work.

**What epochs cannot do.** Until the restored cluster has elected a leader, its folders are exactly old disks, and
a newer voter is right to bring them up to date. No rule can tell the two cases apart, so the operator has to say
which it is. `stratus restore --name NAME` does that by changing the cluster id of the restored folders. Epochs
remain as the protection for an operator who leaves that step out. A backup of running nodes is not supported,
but the command isolates it from newer folders too.

**A wrong guess.** We first had a node adopt a longer list of epochs from any message, as an empty folder adopts a
cluster id. Then one newer node, even one without a vote, would have given the abandoned epoch to the restored
folders before their election. A node now takes epochs only from its own replica of the ledger.

**Evidence.** One seed in six of the random simulation backs the cluster up under load, adds machines, runs
faults, restores the cluster together with the checkers, and starts the newer folders at random times. No checker
was added or changed. With rule 3 removed (`abandoned-folder-joins`), 6 of the first 60 seeds fail. Two fail on a
holder that is listed for the wrong cells. Three fail on a batch that was acknowledged with a copy missing, which
the original report had not shown.

The simulation replaces consensus by its contract and has no message headers, so rule 4 and the command are tested
with real nodes, in `crates/node/tests/cluster.rs`.
