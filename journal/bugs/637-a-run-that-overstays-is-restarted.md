# 637. A run that overstays its turn is restarted

Status: current

Area: leaders and links

**How it showed.** One user ran a simulation that just fitted the cluster, with a model of 1 ms a cell. Another user's 4,096 cells
committed nothing in 100 s. Her read of an old commit was refused because "machines cannot be reached", and `waited_s` stayed near 0.

**Cause.** A run gave memory back only as its open iterations committed, unless a higher priority wanted it.

**Fix.** A run that holds more than its target for 20 s, while another should have memory and has none, is restarted from its last
commit. The allowance doubles with each restart, or two slow runs would restart each other for ever. Such a run also opens only one
iteration at a time until it commits within a turn again. So runs that fit beside one of its iterations do not wait a second time.
The status and the read's error now name the wait.

**Tests.** `a_run_whose_iteration_takes_hours_does_not_keep_the_memory_from_others` failed before the change.
`runs_whose_iterations_are_longer_than_a_turn_all_commit` guards the doubling.

**Cost.** A restarted run loses its open iterations, in all up to about twice the time of one. A run that does not fit beside one
slow iteration still gets its turns, but at intervals that double up to that iteration's length: an iteration cannot be set aside
and resumed. A new leader starts the doubling again.
