# 3771. A job that sends its first batch again still gets an old commit from a stop rule, and runs nothing

Status: current

Area: the client

- **Who found it:** An outside check of a fix.
**Class.** wrong answer

**Promise.** P100, P101, P31; P99 for the other three cases

**What a user sees.** One process a cycle sends the climatology under its one id, and calls `run(stop=)`. Another client has sent the new scan, and then booked a batch ahead. The cycles give 8, 8, 8, and the acknowledged scans are never computed.

Three scripts that succeeded also differ when they run again, with no kill:
- A rule before the handle's first batch (fork, rule, batch, rule): 8, 16 becomes 16, 16.
- A script that ends by sending a batch: 8 becomes 16, and the second run commits eight new iterations.
- `run(4, stop=rule)` and then `run(1000, stop=rule)` in the last cycle: the second run is a ConflictError (models.md:469 allows it, :470 does not).

**Cause.** python/stratus/client/script_place.py, `finished_run`: "other input is waiting" is `entry_of(count - 1) == newest + 1`, which looks only at the last batch, and only at one iteration. The same line makes the second and third script differ. The first has an empty `resent`.

**Does 1fa55793 have it?** The job: no, it gives 8, 16, 24. The scripts: yes.

**A fourth script, which 1fa55793 gets right.** Batch, rule, `run(9)`, the same rule: 8, 9, 8 becomes 8, 9, 9 in the second run. `note_run` forgets `_met` after a plain run, and the ledger does not. (The line of `finished_run` above is 61.)
- **Fix:** Any later batch that waits for the next iteration keeps the handle from answering from the history. A met rule outlasts a plain run with no input. A rule before the first batch, and a script that ends with a batch, are as they were at 1fa55793, and are among the known issues.
- **Test:** `tests/cluster/test_scripts_again.py`.
