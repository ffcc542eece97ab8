# 809. A job that ended while the cluster had no leader did not drain

Status: current

Area: tools for operators

## How it showed

We stopped the first job's voters, and let a second job end. Its launcher stopped its nodes with no drain.

## The cause

The job's own node answered, and listed every node as `unknown`. Only `up` and `late` counted as other machines. A short
loss of the leader at that moment would have left the job's data on its scratch disks.

## The fix

A machine that is `unknown` may be up, so the job drains.

## The test

`test_a_job_drains_if_for_lack_of_a_leader_nobody_knows_which_nodes_are_up`.

## What it cost

If no leader comes, the job ends later: 33 s in place of 13 s in our trial.
