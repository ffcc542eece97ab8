# 4200. A join ends when the copies suit it

Status: current

**Problem.** A departure waits until the copies suit the places that it leaves ([3100](3100-who-counts-and-what-a-rack-is.md)). A join did not. So a cluster whose nodes were all healthy
could lose data with one rack, or with two disks of five ([4201](bugs/4201-a-join-was-over-before-the-copies-moved.md)).

No rule can have the copies in place when the new process starts. A machine that is given its true label was in that rack before, and a pair has no third disk.
What the cluster decides is when it says that the change is made.

| option | outcome |
|---|---|
| keep the machine out until the old members hold copies that suit the larger cluster | Copies can be no further apart than the first and last member, so the cluster at most triples in a round, and each round piles the data on its ends. Full disks keep out the machines that would relieve them. It cannot serve a new label, whose node has data that is needed |
| place all data for a cluster twice as large | It does nothing for three machines, or for labels |
| **let the machine work at once, and end its join when copies and votes suit it** | Chosen. It takes one round of repair, and serves new machines, new labels and the fifth machine alike |

Only the last was built. The mark is in the ledger, so it outlasts the leader and the node's restarts. The leader ends it, since testing every value in the entry of each join would
cost every node that visit. A cluster with no simulation marks nobody, so it forms as fast as before.

**Cost.** The health check of such a node fails for the length of the repair. Slurm's and Ray's launchers do not wait for that, since a handover between jobs checks the copies itself.
