# 1451. Every machine votes, and a silent voter gives up its vote

Status: current

**The problem.** With one of three machines off, a reboot of another stopped the cluster, however long ago the first had gone. The absence of [617](bugs/617-an-absent-voter.md) helped only
if the port was closed and the two restarted one at a time, and it had three quorum rules of its own. After a power cut, two broken voters stopped twelve machines.

**The rules.** A silent voter becomes a learner by the ordinary joint change, and is promoted when it has caught up. Two voters stay, or four on five machines.
Every machine has a seat, up to seven: a restart with F voters missing and one possibly old takes 2F + 2 voters.
Absence and the superseded mark of [1009](bugs/1009-a-recruit-took-the-wrong-seat.md) are deleted. In place of that mark, a promotion demotes every silent voter, since the recruit's node may have held any of them.

**When is a voter away?**

| rule | outcome |
|---|---|
| After 30 s, or 0.5 s if its port is closed and the rest are no wide quorum | Tried first. Four machines used to have three voters, and replaced one within seconds. With four voters, a second stop within 30 s halted the log, although the first had been repaired after 10 s. Six machines did the same |
| After a few seconds, always | A third voter that is paused for 10 s could no longer stand in for a leader that stops as it returns |
| After 8 s, or 30 s if only a pair would remain; 0.5 s as before | Chosen. The 8 s are 2 s for the last report to expire, and 6 s of silence |

**The floor comes from the enrolled machines.** Taken from the number of wanted voters, it fell to two when five machines were enrolled and one had never been recruited.
The same floor now decides when a draining voter may leave, which ends the wait for a machine that is down ([615](bugs/615-what-the-simulated-operators-do.md)) in all but small remainders.

**What else had to change.**

- A new leader dismissed all learners before the coordinator had named any voter, and so did a leader whose learner caught up before its node had joined. Both would have cost a demoted voter its log.
- A node that has caught up as a learner, or has an empty folder where every machine votes, fails its health check until it votes. A rolling restart would otherwise stop one of a pair.

**Cost.** Half of four or six machines that stop at one moment halt the log. One of a pair that stops before the third is promoted does too.
A commit of a large cluster awaits four flushes and not three. That was not timed.

**Checked.** Seeds 1,450,000,000 to 1,450,019,999 of the simulation, with one to seven voters. The model checker covers 3 → 2 → 3, 4 → 3 → 4 and 5 → 4 → 5 voters, and six and seven that do not change.
