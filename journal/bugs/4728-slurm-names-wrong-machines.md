# 4728. A Slurm job whose nodes never joined says that the cluster needs its empty folders, and not those with the data

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.

- **Harm:** other (false advice; an operator who follows it keeps the wrong scratch folders)
- **Promise:** P187, P67; operations.md: the job "names the machines whose scratch folders the cluster still needs".
- **How it showed:** A job stops with its data on n1 and n2. Slurm puts the next on n3 and n4 (the generated script names no machines). Its nodes cannot join.
  When it ends it prints "Handing over to the other nodes", then "The cluster still needs the scratch folders of n3, n4. Keep them, and submit a job on those machines." n1 and n2 are not in that advice.
  The control, on n1 and n2, passes. Slurm is a stand-in.
- **Cause:** launch/deployment.py `has_others` is true when nobody answers and the record lists other machines. The nodes exit with 3 (`NotJoined`), and launch/slurm.py:127-132 names this job's own machines.
- **Related:** with two of three earlier machines the next job does not start either, though `await_joining` says that "most of its earlier machines" suffice, advises a new cluster folder, and omits what `/v1/health` says.

**Fix.** A node that has joined answers for the status. So a job that never had an answer takes the machines that it added out of the record, and names those that remain.
The error after 300 s names the earlier machines that the job lacks, quotes the last refusal, and no longer advises a new cluster folder.

**Test.** `test_a_job_that_never_joined_names_the_machines_with_the_data`.
