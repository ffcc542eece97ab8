# 4011. Batches took a headroom that was already used

Status: current

Area: memory

**Who found it.** A variant of the test for 4006.

**How it showed.** Beside a run and a slow reader, batches of 5 and 15 MB took a node of 128 MiB to 160.

**Cause.** Uploads and sorts of up to 16 MiB always went ahead, as if the headroom were free. On so small a node, the process and a lone run take most of it.

**Fix.** Beside runs they must also fit within `--memory`, with all that is reserved or measured. Otherwise they get 429, and the runs yield.

**Test.** `test_batches_wait_where_a_run_and_a_window_have_taken_the_headroom`.

**Cost.** Where a forecast nearly fills a small node, ordinary batches of a few megabytes wait until it stops.
