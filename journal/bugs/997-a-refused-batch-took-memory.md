# 997. A batch that got 429 took a node past its memory

Status: current, and extended by [1061](1061-batches-of-unknown-size-beside-a-run.md)

Area: checks and costs

## How it showed

`test_a_large_batch_waits_while_a_run_leaves_no_memory_to_sort_it` failed in 4 runs of 12, three at a time on three cores, with peaks of
257 to 266 MiB for 256. The peak came while the batches were still being refused.

## The cause

The gateway of 711 refuses a large batch only after its body has been read and decoded. Both were in memory beside the run, at each retry.

## The fix

A body of over 16 MiB, and over half of the share for requests, is discarded as it arrives and gets the same 429, unless the runs leave
room for that share and three times its size. Room for once its size was not enough: 1 run of 12 failed.

## The test

The same test, unchanged, passed 12 runs of 12 under that load.

## What it cost

A body that is large only through columns that the model does not name now waits too, as does one with an id that is known.
A body that states no length is still read first.
