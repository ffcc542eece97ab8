# 968. A batch that was refused as too large was recorded

Status: current, and extended by [1122](1122-a-refusal-beside-another-attempt.md)

Area: the client

## How it showed

A gateway took a batch of 32 MB and was paused. A node of 128 MiB joined, and another gateway refused the retry with "send it as smaller batches".
The first gateway then went on and recorded it. That breaks P18, and a user who takes the advice counts the rows twice.

## The cause

Only the gateway checked the limit of [711](711-large-batches-on-small-nodes.md), before it stored the batch. The ledger repeats the other checks of memory and space.

## The fix

The entry that records a batch checks the limit too. A batch that is already recorded is acknowledged as before, and entries of format 6 keep their rule.
In the same sequence on real nodes, both attempts are now refused.

## The test

`a_batch_that_became_too_large_on_its_way_is_refused_as_its_retry_is` in the ledger.

## What it cost

Nothing that we measured.
