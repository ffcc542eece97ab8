# 5403. A Slurm job stopped while its successor was starting

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.

**How it showed.** A job ended just after the next had recorded its machines. It said "Stopping" and exited with 0. The new nodes never joined, and the data stayed on the released machines.

**Cause.** A job looked for other nodes only among the members.

**Fix.** Before it decides, a job waits for the machines that were recorded in the last minute to become members.

**Test.** `test_a_job_that_ends_while_its_successor_starts_hands_over_to_it`.

**Cost.** If the successor never joins, leaving takes up to a minute longer. A successor that needs over a minute to join is still not awaited.
