# 43. Real Slurm and real Ray found two ways to stall the coordinator

Status: current

The launchers are thin: record the machines, start a supervisor on each, restart what crashes.
`make launchers` runs them under Debian's Slurm and Ray from PyPI, with a loopback address for each
machine. The guess was that the tests would find mistakes in srun's options. They found none there,
and two in the cluster. Killing every node, and restarting each in turn, had both passed.

**"Healthy" came too early.** Under Ray a voter was restarted, reported itself up, and then the
leader's machine was cut off. The cluster never recovered. A restarted voter joins as a worker a
moment before the leader has admitted it as a voter. Losing the leader in that moment leaves one
proven voter of three, which rightly refuses to go on. But a rolling restart that waits on
`/v1/health` aims for just that moment. Health now also waits for the vote to count (646585f). A
three-node test that kills the leader as soon as health answers 200 failed before, and passes.

The launcher test had a flaw of its own: it waited for `status` to say "up", which just after a crash
may still describe the dead process. It now also waits for the node's own health.

**Drained voters left with the majority.** At its wall time an allocation of three machines drained
into one of four. The leader was among the three, and handed over. A new leader lists as voters only
those it has heard from, which at first is itself. The other three read that list, saw that they
were not on it, and exited within 0.1 s of the election: three of five voters, gone for good.
Draining one node at a time never showed it. A test that drains the leader and two other voters at
once stalled in two runs of three. The leader now refuses to let a node leave until the voters in
force are those that it asked for (0152225).

## Slurm's details

- One job step for all machines, with `--no-kill --kill-on-bad-exit=0 --wait=0`. It outlives a
  machine that Slurm marks down.
- The drain is `scancel --signal=TERM` on that step. Slurm logs the step as cancelled, but its tasks
  were still running 49 s later, beyond the 30 s after which a cancelled *job* is killed.
- The script asks `squeue` for the time left, and does not use `#SBATCH --signal`, so that the same
  command works under `salloc`.
- An allocation drains only if another is there to take the data. Otherwise it just stops.
