# 781. A first Slurm job that failed half way lost its commits

Status: current

Area: tools for operators

## How it showed

Four of a first job's five machines joined and served clients. The next job, on the same machines, came up empty.

## The cause

Until every machine had joined, a new job chose new names for the node folders. Two first jobs that started together
both founded a cluster for the same reason, and `nodes.json` was changed with no lock.

## The fix

The founder starts alone, and one node cannot commit. Once it answers, the launcher records `serving`, and only then do
the other nodes start. From then on the folders' names never change. Before then a second job waits for up to a minute,
and may then found the cluster itself; the first job sees that and stops. Every change of `nodes.json` is made under a
lock. A record of 0.2.0 counts as serving.

A job that fails now leaves as one that ends does, so nodes that did join a running cluster drain into it.

## The test

`tests/launchers/test_deployment.py` runs real nodes with no Slurm. Under `make launchers`:
`test_a_first_job_that_lacks_a_machine_leaves_its_commits_to_the_next`.

## What it cost

A first job starts its founder before the rest. `nodes.json` has new keys, and a file `nodes.lock` lies beside it.
