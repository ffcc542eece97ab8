# 616. SIGTERM drains only the process that got it

Status: current

Area: voters and members

**The problem.** The request that SIGTERM makes named only the node. If it was delayed, and the process was killed and started again
meanwhile, the new process drained and exited although nobody had asked it to.

**The fix.** The request is `Command::DrainProcess`, which does nothing once another process has joined.

**Test.** `a_late_drain_of_one_process_does_not_drain_the_next`.

**The cost** is a new command in the log.
