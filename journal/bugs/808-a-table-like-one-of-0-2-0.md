# 808. A new table can be taken for one that 0.2.0 sent

Status: replaced by 811

Area: the client

## How it showed

0.2.0 sent a table with no id. A later client sends a table with the same values in the model's columns, and another
`time`. It gets the old acknowledgment and a warning. Each new process can do this once for each old batch.

## The cause

0.2.0 stored nothing of the other columns.

## The fix

None is possible; this is a known issue. Take two histories: the old table had the same `time`, or it had another. The
cluster's state and the new request are the same in both, yet the table must count in only one. A lasting record of the
first match would count the old table twice, if its script ran again after a new table had matched. A refusal would stop
every script of 0.2.0 that has other columns from running again. An `id` avoids the doubt.

## The test

The script `new_table_is_taken_for_one_that_0_2_0_sent.py`.

## What it cost

Nothing.
