# 780. A local cluster deleted node folders that held commits

Status: current

Area: tools for operators

## How it showed

With `nodes.json` missing, one `stratus up` hung and the next deleted every node folder. So did the start after a first
start that had served clients and was then interrupted.

## The cause

`founded: false` was taken to mean that no client had used the disks. It was written for any folder with no record, and
cleared only when every node had joined.

## The fix

Nothing is deleted. The cluster counts as founded once the founder answers, which is before any other node starts, or if
any other node's folder holds a file. Node folders with no record are refused. We did not start them on new ports: if
the folder is a copy, they would call the original's nodes.

## The test

`tests/cluster/test_folders.py`: `test_node_folders_without_a_record_are_refused_and_kept` and
`test_commits_from_a_first_start_that_was_interrupted_are_kept`.

## What it cost

After a first start that failed, the next one keeps the recorded nodes, so it cannot ask for fewer.
