# 1061. The early 429 missed batches of unknown size, and struck beside idle rows

Status: current

Area: memory

**How it showed.** Three attacks on [997](997-a-refused-batch-took-memory.md), on nodes of 256 MiB.

| case | result |
|---|---|
| a body of 60 MB with no stated length, beside a large run | 366 MiB |
| a compressed file of 5 million rows, beside the same run | 295 MiB |
| a body of 52 MB after a run had ended, and one of 72 MB that no node could take | 429 for a minute, and only then 200 and 413 |

**Cause.** The check looked only at the stated length, and came before the check of the limit. It counted the rows of idle simulations, and nothing made them give way.

**Fix.** The same rule now applies whenever a body or its decoded rows grow (`routes/inputs.rs`). A stated length that can never be taken gets 413 first.
When the server or the gateway refuses a batch for what runs hold, idle simulations give up their rows, so the retry finds room (`worker/eviction.rs`).

**Tests.** `test_a_batch_of_unknown_size_is_refused_once_it_outgrows_what_a_run_leaves`, in both its cases, and `test_the_rows_of_an_idle_simulation_give_way_to_a_large_batch` fail without the fix.

**Cost.** Beside a run that fills the node, a batch of unknown size that is too large for any moment gets 429, and 413 only later. After a refusal, an idle simulation fetches its rows again.
