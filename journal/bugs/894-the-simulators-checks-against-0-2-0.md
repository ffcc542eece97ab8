# 894. The simulator's checks, compared with those of 0.2.0

Status: current

Area: leaders and links

## A drain that is given up for lack of a leader

**How it showed.** The random runs accepted that exit at any moment of any fault ([862](862-a-second-look-at-four-changed-checks.md)). In 0.2.0 the exit did not exist, and such a node ran until it was killed.

**Fix.** `check/leaderless.rs` requires, during faults too, that the node waited 20 s by its own clock. The wait cannot have begun before the node was told to drain. A node that has joined must also find
a leader within 12 s, if no fault lies between them and neither is slow or has a wrong clock. The earlier condition is still required beside these.

**Test.** With `tests/planted/drain-is-given-up-early.patch`, a node gives up after 16 s, and the check fails.

## The other differences

| difference | finding |
|---|---|
| the operator gives fewer seeds, and removes fewer replaced nodes ([615](615-what-the-simulated-operators-do.md)) | stricter, since the system must do more by itself |
| the operator also removes a destroyed machine that was draining | more help, which we keep. 0.2.0 stopped counting such a machine by itself, and that lost data ([601](601-a-draining-machine-is-still-enrolled.md)) |
| the wanted voters must count a draining machine, and no machine may get two | stricter |
| "left with its vote" ignores a voter that has lost its disk and had another address | the node that leaves is not that voter. "Lost voters are replaced" still requires that it goes |
| an idle leader may have one more call for each removed member | those calls are new, and at most 64 |

## Commits during faults

The random faults include one-way cuts, closed ports, lost large packets, cuts between groups and hung reads (`nemesis.rs`, `nemesis/links.rs`). After the storm, each run with three machines or more
gets a lasting fault, and half of them a lasting fault of the network too. Batches, commits and reads are required while it lasts. The mark "work went on during a partial partition" was also set
if no simulation could run, and now needs a commit. `check/accounts.rs` compares each disk's records with what is reserved.

Two limits remain. Commits are not required during the storm itself, whose faults may leave no majority. And the model of consensus is not affected by lost large packets.

## A second reading

Somebody who had changed none of this compared `check/`, `host.rs`, `run.rs` and `client.rs` with 0.2.0. No time limit has changed. `check/leaderless.rs` only adds a requirement,
and the mark only becomes harder to earn. Four places accept more than 0.2.0 did, and we keep all four.

| accepts more | is it forced? |
|---|---|
| the exit for lack of a leader | yes, by [607](607-a-drain-ends-without-a-leader.md). The exit must be an error, and a node that still has a member or a vote is started again and must finish |
| removing a destroyed machine that was draining | yes, by 601. It is removed only when any other destroyed machine would be |
| one call for each removed member | yes, by 615. Only the leader gets it |
| a vote that has no disk and another address | not by a fix: the old check was wrong, since it took a new node for the voter that its host once had. A vote with a disk, or at the node's address, still fails the check |

The tables above omit one change. `is_repaired` is false while a report of damage waits for its node to advance. That makes the final wait stricter,
and delays the next damage only until the node has seen the last, as the function's contract always said. This was a reading: we planted no bug in these checks.
