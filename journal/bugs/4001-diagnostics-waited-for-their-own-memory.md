# 4001. Diagnostics waited for their own memory

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** `sim.diagnostics` of 620,000 rows never returned on idle nodes of 512 MiB.

**Cause.** The request reserved memory for all its rows, and each read of a tile then asked the same share for more. That refusal counted as passing, so the request began again every 20 ms.

**Fix.** A request takes its rows a part at a time, and reserves the part and its tiles once (`gateway/diagnosed_rows.rs`). That is about half of the share for requests, whatever the number of rows. The answer is computed a page at a time, and encoded as its client reads it, so it may be larger than any window. The first page triggers every row, so a model that fails gives its error before anything is sent. Only a trigger whose own cells outgrow the node is refused, at once and with the figures.

**Test.** `tests/cluster/test_memory_of_diagnostics.py`.

**Cost.** An answer of over a sixteenth of `--memory` triggers most rows twice, and fetches the batch once for each page. A table that is not a batch is not sorted, so each of its parts may read the same cells.
