# 4500. Leads about the client and models

Status: current

Outside tests of the client and of models ended with suspicions that nobody had followed. Each that could lose data or answer wrongly was run on three real nodes.

| lead | result |
|---|---|
| A partition above a plain folder is not in the id | lost a file: [4505](bugs/4505-a-partition-above-a-plain-folder-was-left-out-of-the-id.md) |
| A file that has lost its last batches | [4506](bugs/4506-a-file-that-had-lost-its-last-batches-was-no-conflict.md) |
| A file whose first batch alone was sent | [4726](bugs/4726-ingest-first-batch-only.md) |
| A series is not periodic | [4507](bugs/4507-a-commit-of-a-series-started-a-simulation-that-was-not-periodic.md) |
| An export with NetCDF's default fill value | [4504](bugs/4504-an-export-with-netcdfs-default-fill-value-was-refused.md) |
| Resuming with only `start` or `step` | [4508](bugs/4508-resuming-with-only-one-of-start-and-step-was-refused.md) |
| The reference and a fork's shorter reach | [4509](bugs/4509-the-reference-refused-the-batches-of-a-fork-with-a-shorter-reach.md) |
| A fork whose model lacks the last kind | [4702](bugs/4702-fork-fewer-kinds.md) |
| A fork's statistics begin with NaN | stays: [4710](bugs/4710-fork-first-statistics.md) |
| The cross-check's absolute tolerances | [4510](bugs/4510-the-cross-check-passed-any-small-statistic-or-diagnostic.md) |
| A window beyond a batch's reach, or off the grid | [4501](bugs/4501-a-spread-called-its-window-beyond-the-rows-reach.md) |
| `batch_rows=0` and `threads=0`; a threshold of 32 bits | no longer show |

These are refusals or slowness, and were not pursued: `export` to a folder that cannot be made raises Python's own `OSError` (seen), a
simulation from an export has no time axis unless it is given one (seen), the limits of 4,096 values, a reach that goes many times round a periodic box,
a diagnostic that overflows in the reference, and Ctrl-C during an import.
