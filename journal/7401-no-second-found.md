# 7401. A founder that restarts alone makes a new cluster

Status: current

**Problem.** A second `stratus found` let a sole voter lead again. On the founder's first copy, that forked the log under one cluster id. Four guards had grown around it: witnesses among the seeds, a wait of 2.4 s, files named `formed-*`, and a founder that stopped at a later epoch. One history still passed all four.

**Change.** A cluster confirms nothing until it has a second voter, so a founder that restarts before then has nothing to keep. `found` sets its log aside and draws a new id. A mistake then gives two clusters that ignore each other. The four guards are gone. A [frontier](7400-the-frontier.md) beyond the log still shows a copy, and then nothing is founded.

| question | options | chosen |
|---|---|---|
| Who empties the folders that took the old id? | The launchers. But their record says "formed" late: a first job can commit and end before that. They would delete real data | The nodes. The founder's refusals name the ids that it has abandoned. A node believes that only if it has no record, no vote and no second epoch. It sets its log aside and restarts itself. This also works with no launcher |
| Has every sole voter nothing to keep? | That was the first guess | No. A rescue's founder has all the data, and one of an earlier release may have tokens. `found` requires a blank ledger, and the others take `stratus rescue` |

**Cost.** A token can no longer be made before the second machine has joined. The simulation's seeds with a single voter, which restarted it many times, now have four.
