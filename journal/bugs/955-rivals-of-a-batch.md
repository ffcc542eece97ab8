# 955. Two releases sent the same rows at once, and they counted twice

Status: current

Area: the client

## How it showed

The clients of 0.2.0 and of this release sent one table with no id, or one large file, at the same moment. A file of 1,000 rows
counted 1,400. With no race at all, the old client also added rows to a file that the new one had finished: as one whole batch, or in
parts if its name did not end in `.parquet` or `.pq`.

## The cause

Each side looked for the other's ids before its batch was logged ([833](833-the-old-client-counted-rows-again.md)). Neither saw a batch that was on its way.

## The fix

A batch names its *rivals*, and the entry that records it leaves it out if the simulation has one. The gateway searches the sealed
batches, and the ledger the rest, as for the batch's own id. Each side names the other, so the second to be logged loses, in either order.
A gateway syncs before it reports a rival, because a stale replica may lack the batch itself. Our first version did not.

| batch | its rivals |
|---|---|
| a new table with no id | the id that 0.2.0 gives it |
| a table of 0.2.0 with no id | any `rows-` id since the node looked |
| the first batch of a new file, `name` | any `name#` id since the client looked |
| a part of 0.2.0, `name#row` | `name` |

A new client that loses the race for a table returns the old one's acknowledgment. For a file it raises a conflict, and the next call finishes the file.

Before it fills the gaps of a file that 0.2.0 began, the client sends `name` with no rows, and lists the parts again. So one rule
keeps the old client out of every file that the new one adds to.

## The test

`a_rival_that_was_recorded_after_a_node_looked_for_it_keeps_a_batch_out` in the simulator, with a rival that is sealed and one that is not.
It fails without the check in the ledger, and without the one in the gateway: the checker of the log finds the batch recorded.
In `test_batch_ids.py`: the two tests of what `0_2_0_sends_after` a lookup, `test_rows_that_both_releases_send_at_once_count_once` and
`test_the_client_of_0_2_0_adds_nothing_to_a_file_that_was_finished`.

## What it cost

An entry is one byte longer for each batch, and about 35 for one with a default id. `ingest` makes one more request for each file.
A half-sent file of 0.2.0 leaves a batch with no rows in the history, and only this release can then finish it.

The old client is still known only by its headers: see [963](963-a-proxy-hid-the-old-client.md).
