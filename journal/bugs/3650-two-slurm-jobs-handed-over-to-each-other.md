# 3650. Two Slurm jobs handed over to each other

Status: current

Area: tools for operators

- **Found by.** An outside test of the operator's tools.
- **How it showed.** Jobs that ended together drained nothing and exited with 0. The machines of neither could resume the cluster.
- **Cause.** Each decided alone that the other would stay.
- **Fix.** A job holds a lock in the cluster folder from its decision until its nodes have ended.
- **Test.** `test_of_two_jobs_that_end_together_one_gets_the_whole_cluster`.
- **Cost.** Jobs that end together leave in turn. A file system with no locks keeps the race, but both jobs then fail and say why.
