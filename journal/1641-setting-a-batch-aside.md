# 1641. A simulation sets a batch aside by becoming its own fork

Status: current

**Problem.** One file with valid but absurd values stopped the forecast until an operator forked it under another name, and every reader had to follow.

The obvious change is to take the batch out of the failed iteration and try again. But other blocks of that iteration have been computed with the batch, and are stored under their names. A node answers
a request for a value that it has without looking at the ledger. So a node that lagged would serve a halo of the old iteration into the new one, and nothing would notice.

| option | why not |
|---|---|
| purge those blocks, and wait until every node has confirmed | It needs a barrier, a rule for nodes that are away, and a purge of every cache that is keyed by name. One miss is a wrong answer |
| try each cycle on a fork first | It doubles the cost of every cycle |
| fork, and swap the names | Earlier commits, tags, the history and the archive's lineage would stay behind under the other name |
| store later commits under a second id | Replays, cones and chains all take a block's id for its simulation's |
| **fork, and let the fork take over the name, public id and history** | chosen |

No part of the protocol changed. The failed simulation stays as a hidden predecessor until its commits expire. A read of one of them is redirected by the route that already recalled expired commits. The
predecessor finishes its own archiving and then hands over its watermark, so an archive that is away does not hold up the forecast.

An acknowledgment never changes. A small map of sequences gives the history, and a restore, the lifetime that the batch really had.

**Costs.** The forecast counts twice against the disks for one retention. A `url()` of an earlier commit must be asked for again.

**What the tests found.** A tag on a predecessor's commit waited for copies under the wrong id. A predecessor outlived its last lease if its successor was idle. And in 200 cycles, 7 batches that were set aside
were named by no analysis: each was the last of its cycle, so it lay outside its commits' range of sequences.

A later audit found that a slice of commits silently began at the set-aside, and that series and diagnostics called retained commits expired. They used the successor's oldest anchor.
The status now gives the oldest commit of the whole succession, and diagnostics go to the simulation that committed their iteration.
Forks of a predecessor's commits now look up ids and probes in the newest simulation, and name their parent by its public id, so that a script can repeat them.
With `later_batches` they are refused. The fork would need the cohorts of the whole succession, with those that were set aside cut short, in its archive too.
