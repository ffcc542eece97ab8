# 782. The third overlapping Slurm job never joined

Status: current

Area: tools for operators

## How it showed

With eight machines a job, no node of the third job joined. The second job then had nobody to drain into.

## The cause

A node's seeds were the first seven and the last seven machines of `nodes.json`: those of the first job, which had left,
and its own.

## The fix

A job asks the cluster for its members. The seeds are up to seven that are up, the seven newest other machines on
record, and seven of its own. Machines that have left are taken out of the record. If the cluster does not answer when a
job ends, the job drains whenever the record has other machines; before, it stopped with no drain, or ended with an
`AccessError`.

## The test

`test_each_overlapping_job_joins_the_one_before_it`, and under `make launchers`
`test_three_allocations_of_eight_machines_hand_one_cluster_on`.

## What it cost

A job that resumes a stopped cluster first waits 10 s for an answer from it.
