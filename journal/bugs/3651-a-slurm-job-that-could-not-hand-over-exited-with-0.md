# 3651. A Slurm job that could not hand over exited with 0

Status: current

Area: tools for operators

- **Found by.** An outside test of the operator's tools.
- **How it showed.** Beside a job of one machine, the only copies stayed on released scratch disks, with no word.
- **Cause.** The launcher turned the nodes' status 3 into success.
- **Fix.** After a handover that failed, the job names the machines whose folders are needed, and exits with 3. A job with no other job beside it has nowhere to put its data, so it still stops and says that the data stays on disk.
- **Test.** `test_a_job_that_cannot_hand_over_fails_and_names_its_machines`.
