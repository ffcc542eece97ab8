# 791. `ingest` sent a later table under an earlier id

Status: current

Area: the client

## How it showed

A generator reused its dict or DataFrame. All 24 hours were acknowledged, some with a later hour's values.

## The cause

Each table was read on another thread, after the generator had been asked for the next ones.

## The fix

A table from a generator is encoded and copied before the next is asked for. A Parquet file is read once, where it used
to be mapped, so it too cannot change under a call.

## The test

`test_a_generator_may_reuse_its_table_and_its_memory` and `test_a_batch_stays_the_same_if_its_file_changes`.

## What it cost

One copy of each such table, and its encoding is no longer parallel. A list of tables is sent as before.
