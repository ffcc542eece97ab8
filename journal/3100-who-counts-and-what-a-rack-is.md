# 3100. Who counts, and what a rack is

Status: current, except for partial labels ([7800](7800-labels-count-for-all-or-none.md))

**Problem.** An outside test lost confirmed data in seven ways ([3101](bugs/3101-two-copies-while-two-drain.md) to [3106](bugs/3106-a-third-just-after-a-removal.md)), with two causes.
The rules took a drain for done when it began. And copies, votes and the status each had their own idea of a rack, judged by pairs on today's places.

**A machine counts until the entry that takes it out.** That rule alone would stop every drain of five machines down to two: each value wants three copies, and only two machines take any.

| option | outcome |
|---|---|
| let a node leave once the machines that stay have what they will finally need | six machines of which four drain pass through five with two copies, for good if the other drains are interrupted |
| queue the last drain, and treat its node as staying | SIGTERM to a whole cluster would really drain some nodes, where it now stops them all |
| **one draining node stands in for the missing machine or rack** | chosen. It is the same node for every value. Otherwise each departure would make another node needed again |

The stand-in is a voter if one drains. A stand-in with no vote would wait for the last voters outside a rack, while they waited for it to take the third label away.

**One list of possible racks** (`possible_racks.rs`) serves copies, votes and the status. Taking every unlabelled machine to be in every rack would be simpler, but while labels are being added it would move all data to the first few labelled machines.

**Departures change the thirds.** Places without all the machines that are down or draining would suit every order of departures. But when two thirds drain, only the first and the last that stay are then apart, and they would get everything.
So repair looks ahead by a quarter of a rack, and each departure is checked exactly.

A join cannot wait in this way. When three machines become nine, the first three are a third, and the copies that must leave them need the new machines to be members first.

**Wrong guesses.** Filling seats greedily was expected to fill as many as any order does. With some labels missing it left one of seven empty, so a second order is tried.
And a voter that had lost its seat was at first no longer taken to be leaving, so the seats were chosen for a cluster with it again, and its drain never ended.

None of the options but the chosen ones was built, so there are no numbers for them.
