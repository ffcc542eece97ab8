# 833. The client of 0.2.0 counted rows again

Status: replaced by 1431

Area: the client

## How it showed

This release's client sent a table with no id and a large file. The client of 0.2.0 sent them again to the same nodes,
and the simulation had 1,411 rows in place of 1,006. There was no error.

## The cause

The two make other default ids. Only the present client knows both kinds.

## The fix

A node knows the old client's requests: they have no `User-Agent` and no `Content-Type`, and name the simulation by its id.
It refuses a new batch of such a request in three cases:

- the id is the hash of the body, and the simulation has a default id of the present kind;
- the id is `name#row`, and the simulation has the batch `name`;
- the id is `name#row` of a Parquet file, and another part of that file has this row.

The check comes before the batch is logged. So it misses the same rows if the two clients send them at the same moment, while
the simulation has no such batch yet. [955](955-rivals-of-a-batch.md) closes that.

## The test

The three tests `test_the_client_of_0_2_0_does_not_...` make that client's requests. The real client was run too.

## What it cost

The old client cannot add a table with no id to a simulation that has one from this release. Its own ids are refused if they
look like those cases. A node lists a simulation's batches once for that client's tables, and once for each part of its files.
