# 1500. A restarted sole voter leads only on an operator's word

Status: current

**The problem.** The founder's copy from before any join, beside an empty folder, became a second cluster ([1491](1491-the-founders-first-copy-beside-an-empty-folder.md)).
Nothing in the two folders differs from a new cluster's, so the missing fact must come from outside them.

**The rule.** A voter that has restarted, and is the only voter of its log, starts no election unless this start was permitted by `stratus found`.
The node deletes the permission as it starts, so no copy of a running node has it. A launcher keeps the missing fact, `formed`, in the cluster folder,
and repeats the permission until it has seen a second voter. So only a node that is run by hand, and restarts before its first join, needs a further command.
In the staged case the pair now waits, and the cluster recovers with no declaration once the others start, because the copy counts as one old voter.

| other option | why not |
|---|---|
| The second `stratus found` draws a new cluster id, as 1491 proposed | Nodes that had heard from the founder already, such as the others on its machine, would belong to another cluster. Tokens made before the restart would be lost |
| Keep the permission until the second voter, bound to the boot id and the file's inode and change time | It needs no command, but a file system's rollback keeps all three |
| Let the founder lead, and refuse only joins | Its log then forks, and has to be set aside. A voter that never leads is an ordinary old disk |
| Trust a joiner that already has the cluster's id | It may have been off since its first message, while the cluster grew |

The founder of a rescue was exempt at first, which lost a batch in a test ([1660](bugs/1660-attacks-on-twins-folds-ingest-and-founders.md)). Its order now permits one start.
