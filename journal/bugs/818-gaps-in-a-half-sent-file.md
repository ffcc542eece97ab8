# 818. A half-sent file of 0.2.0 counted rows twice

Status: current

Area: the client

## How it showed

0.2.0 had sent some later batches of a file, and not its first. `ingest` with another `batch_rows` added those rows again,
with no error. So did a file with a categorical column that had its first batch and a gap after it. This breaks the promise that
each observation counts once.

## The cause

[813](813-uneven-batches-of-a-file.md) guessed the ids of the stored batches. A cluster cannot look ids up by a prefix.

## The fix

The client lists the simulation's batches, and keeps those whose ids are `name#first_row`. A file of 0.2.0 keeps them, and
only the gaps are cut anew. The batches in the gaps are sent one after another, so two clients that cut them differently meet a
conflict before a row counts twice. The code that imitated Arrow's division is gone.

## The test

`test_a_half_sent_file_of_0_2_0_is_finished_with_any_batch_rows` and the two tests after it. Also, the client of 0.2.0 sent
a random half of the batches of 60 files, and three clients with three `batch_rows` finished each at once. Each row counted once.

## What it cost

A handle's first `ingest` of files reads the list of batches, one request for each 10,000. Later calls read only what is new.
