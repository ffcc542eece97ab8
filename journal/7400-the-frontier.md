# 7400. Every node keeps the frontier, and no voter leads behind it

Status: current

**Problem.** [4205](4205-waits-and-losses-that-no-rule-removes.md) and [5002](5002-a-second-reading-of-the-voters-limits.md) argued that several old disks cannot be told from a power cut. They compared only the disks of the voters that run.
On nine machines, seven voters were copied back while two other nodes ran on with the later commits. The cluster went on without an acknowledged batch. The evidence had survived, and was thrown away.

**The rule.** The *frontier* is the newest entry that a node knows to be committed. No voter stands, wins a ballot or goes on leading with a log that ends before it.
It only forbids, so the argument for the quorums is unchanged, and a frontier that is late or lost does no harm. The name was chosen because "mark" and "watermark" were taken.

| question | options | chosen |
|---|---|---|
| How does a node with no log learn it? | The ledger's index is not the log's, so a replica cannot compute it. It could be added to each feed, through the relays. Or it rides in the header that every message has | The header. It costs under 12 bytes, needs no change to the protocol, and also flows back: a node that looks for a leader tells the old voters. It is taken only from a message that passes the check of epochs, so an abandoned history cannot stop the one that replaced it |
| Is that enough, without asking? | Voters elect within half a second of a restart, and a node may be slower to call | No. A candidate with no proven majority asks every member once, for up to 2 s. A restart with a machine that is off and unreachable takes that much longer |
| Which candidates ask? | Only unproven ones, at first | Wrong: a proven voter that lags can be elected by two old disks. So all ask that lack a proven majority |
| For how long do the answers count? | For 5 s, at first | Wrong: seed 7400301000 rolled three of five voters back within 5 s of an election, and its winner stood again without asking. They now count for one ballot, and only beside disks that were opened before the question |
| Is it enough to stop elections? | | No. A deposed leader that wakes beside two rolled-back followers needs no election. It now steps down |
| Files | One for each node: on a shared folder a thousand nodes each read a thousand files at a start, and write 2,000 times a second. The value in the file's name: files vanish while somebody copies the folder. One file: a slow writer takes it back | Two files for each cluster, of which a write replaces the lower in place. A node writes only if it knows more than both. A node with no log that finds another's writing looks again after 10 s |
| Does a voter's snapshot raise it at a start? | It is known to be committed | No. A folder from an abandoned history would write it into a shared `members/` |

**`declare-lost`** asked whether every other machine runs, and scripts learned to say `--yes`. It now takes a number that only the operator knows, and the names of the machines that are gone. A waiting voter offers no code while no log reaches the frontier.

**The rescue** cannot bring back what only destroyed disks had. The frontier carries the ledger's index, so the report can count the entries that are missing. It also reads the archive. A rescue is now permitted beside half of the logs if none reaches the frontier, since nothing else would end that wait.

**What stays** is in the guarantees, as three assumptions. The wait of racks of 2, 1 and 1 is right, and a frontier can permit nothing, so the status announces it.

**Tests.** With a frontier everywhere, the simulation would no longer notice a fault of the quorum rules. So the older scenarios and half of the seeds save none, until the last step copies a quorum back.
Two of the first 5,200 seeds stuck in that step, which had wanted a vote from a node that still had another cluster's log. That wait is right, and the simulated operator now empties such folders first.
The protocol's simulator models only the log's contract, in which an old voter's disk is a lost one. It already rolls disks back, and has no quorum of old logs to model.

The planted bug `hearsay-revives-a-lost-leader` names a seed, and that seed does not catch it on this code. It needs a scenario.

One history of `test_lost_disks.py` failed once in its first 20 runs, and its output was not kept: four of nine unlabelled machines stop in turn, and the first third is then destroyed. The cause is unknown. The machine was overloaded, and its disk was full twice at about that time. Unchanged, it then passed 20 runs of 20. Keep the output if it fails again.
