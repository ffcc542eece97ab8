# 1900. A small node decodes a chain in passes

Status: current

**Problem.** Nodes of 128 MiB peaked at up to 151 MiB in `make audit ARGS="--scenario memory --seed 924720 --duration-s 80"` ([1843](1843-auditing-racks-twins-and-restores.md)). That breaks P60.

## What was measured

Two more runs of that engine failed, at 128.2 and 131 MiB. Two others had jemalloc's profiler.

| at the two failures | MiB |
|---|---|
| pages of the program's file | 33 |
| other memory without a reservation: the allocator's metadata, the catalog, connections | about 20 |
| the run's states, rows and records | 18 to 21 |
| one reader's window, and its piece | 18 |
| `loads`, whose share is 8 | **31 and 37** |

One load may always go, and a load was a block's whole chain: up to 13 blocks of records, and six more for decoding. That fits a block of 2 MiB. The profiles agree: records that had been read and their decoded cells took up to 24 MiB.

**Wrong guesses.** The allocator's settings: releasing the free pages gained 0 to 2 MiB at the peaks, and active pages exceeded allocated ones by 2 to 5. Shared flushes: `writes` was at most 2 MiB at the failures.
Touching memory in advance was in none of the five highest profiles. We did not bisect, so it is not shown that this was a regression. The rule for loads is older than eb704a4e.

## Options

| option | the largest load of a node of 128 MiB | |
|---|---|---|
| as before | 19 blocks of 4 MiB | |
| shorter chains | 7 blocks or more | It does nothing for chains that were written before the node had less memory. Not built |
| blocks of 256 KiB | 5 MiB | One small node would multiply a large cluster's blocks by 16. Not built |
| passes (`storage/chain_reader.rs`) | 7 blocks | Chosen. Alone, with blocks of 4 MiB, one read peaks at 38 MiB of anonymous memory, and no longer at 65 |
| blocks of a 128th of the smallest node's memory, and 1 MiB at least | with passes, 8 MiB | Chosen too. It was not measured alone |

From 256 MiB on, the longest chain of a usual block still takes one pass. From 512 MiB on, plans are as before. The cost of passes on a smaller node was not timed.

## Result

Twelve audits kept every promise. Each had three shared cores, on a machine with a load of 120 to 200.

| seed | peaks, MiB |
|---|---|
| 924720 | 116, 117, 120, 117, 117 |
| 147126, 21754, 17783, 32697, 29313 | 114, 114, 122, 116, 114 |
| 26519 with `--forecast`; 23468 with `--forecast --flood` | 114; 119 |

**What remains.** The slack is 6 to 14 MiB, and it is no bound: a run, a window of 16 MiB and a load may each always go. A model with stages may keep blocks of 16 MiB on any node.

Both profiled runs failed in another way. After the third wipe, repair was still copying when the audit's 120 s ended: in one, 47 of over 1,300 copies were left. The load was about 160. No run without the profiler did so.
