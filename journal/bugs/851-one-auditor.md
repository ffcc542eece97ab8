# 851. One auditor

Status: current

Area: checks and costs

**Problem.** An independent recorder found five bugs in 0.2.0 that `tests/audit` could not. It dropped packets, had pairs and small nodes, and followed late
changes. Neither program had some faults behind the other known bugs, and users could not repeat the recorder's check.

**Decision.** `tests/audit` gains those parts, and reports each id of [the promises](../../tests/README.md#repeat-the-audit).

| file | adds |
|---|---|
| `packet_faults.py`, `isolation.py` | a closed port, lost large packets, and one-way and scattered losses, by nftables in a namespace |
| `disk_faults.py` | reads that fail or hang, damaged files, full file systems, a simulation that keeps everything, and an old copy from any time |
| `voter_faults.py` | a blocked log, a hung main thread, unfinished drains, long absences, and declarations that are repeated or about another cluster |
| `owners.py`, `owner_checks.py`, `counting.py` | calls that are given up or arrive late, checked against every state that they allow, and an ordered model with neighbours |
| `load.py`, `clock.c` | plain xarray, tags on consecutive commits, a forecast, a flood of batches, and wall clocks that jump |

The tests in CI keep their faults, loads and limits. They also check the voters' machines, peak memory, and that a refusal gives a reason. Twelve new
mutations of a sound record show that the checks can fail, but none covers the check of P59. The further faults run only in `make audit`, because many take minutes.

**Not taken.** The recorder's model on the fast path with periodic axes, its forks with another model, and its batches as Parquet. A few of its
sequences of faults have only a near equivalent here.
