# 695. An ensemble with a lookup table killed every node

Status: current

Area: memory

**How it showed.** 60 forks of a small simulation with a table of 6.4 MB took nodes of 256 MiB past twice that, again after each restart.

**Cause.** Each fork has a kernel on each node. Admission ignored kernels, every fork that was asked to run was compiled ahead of time, and a
busy simulation's kernel counted as 0 once its workspaces had been released.

**Fix.** A kernel reserves four times its module before it is read, until it is evicted, and the same is in [its run's claim](696-admit-by-the-busiest-node.md).
Models are compiled ahead of time only while kernels take under an eighth of the pool. An instance's copy of the tables counts as part of its step.

Sharing one kernel among forks would not be enough: a sweep over a table's values has a module for each member.

**Test.** `test_an_ensemble_with_a_lookup_table_runs_a_few_members_at_a_time`: 673 MiB without the fix, and 190 MiB with it.

**Cost.** On a small node, members of such an ensemble take turns, and each turn compiles the model again.
