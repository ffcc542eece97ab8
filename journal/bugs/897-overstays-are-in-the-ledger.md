# 897. The count of overstays is in the ledger

Status: current

Area: leaders and links

**How it showed.** In the simulator, the leader was killed and started again every 100 s, for 4,000 s. Iterations took minutes. A run that was alone made 20 to 43 commits.
Of two such runs that did not fit in memory together, at least one made none on five seeds of six, and none made more than three. So the steps that a kill
loses were not the cause, and P28 and P59 were broken.

**Cause.** A run that overstays is restarted, and allowed twice as long each time ([637](637-a-run-that-overstays-is-restarted.md)). Only the leader's process had the count
([645](645-overstays-outlast-a-term.md)). Each new process began again at 20 s, so the runs restarted each other for ever.

**Fix.** The ledger has the count, as `Run::overstays`. The leader logs each change, a restart keeps it, and a new leader goes on from it. It returns to 0 when the run commits within a turn
or reaches its goal. Nodes no longer keep counts between terms. On the first four of those seeds, each run now makes 7 to 18 commits.

**Test.** `runs_with_long_iterations_all_commit_although_each_leader_is_killed`, which fails with `tests/planted/overstays-end-with-the-term.patch`.

**Cost.** One byte in each run, and one new decision, both in format 7. Each term still times a wait from its own start. So once a run is allowed longer than a term, others wait until its iteration commits.

**What is no bug.** A single step that takes longer than its node stays alive can never finish.
