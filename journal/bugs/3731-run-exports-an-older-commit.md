# 3731. `stratus run` replaces its output with an older commit if the newest file is refused

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P99 and P131
- **What a user sees:** The command runs with a growing folder and `-o out.zarr`, to iteration 6. The newest file then gets one more row, or is damaged. The same command names it and exits with 1, but also reports iteration 3 and overwrites `out.zarr` with that, though the simulation is at 6 and the file's first rows are in it. The help says that it "carries on from the last commit".
- **Cause:** `cli/run.py:134` takes `until` from the acknowledgments of this call alone, with no floor at the simulation's other batches.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it leaves the file unchanged.
- **Fix:** The default `--until` also counts the batches that the simulation has already begun.
- **Test:** `test_the_command_keeps_its_output_if_the_newest_file_is_gone`.
