# 1780. The last six known issues: turns, one queue, and two limits

Status: current

**Problem.** Six issues were left in the README. Five were about work that does not fit beside a large run, on nodes of 64 to 256 MiB.
All tests named here are in `tests/cluster/test_memory_turns.py`, and ran on real processes.

| issue | before | the rule | after |
|---|---|---|---|
| a large batch beside an endless run ([1264](bugs/1264-a-large-batch-beside-an-endless-run.md)) | 126 refusals in 30 iterations | a node reports the priority of a batch that it refuses, and the leader gives batches a turn (`coordinator/request_turns.rs`) | taken, at the run's priority and above it. The run then goes on |
| several readers ([1261](bugs/1261-several-windows-beside-a-large-run.md)) | 142 of 128 MiB | beside full runs, all windows share a sixteenth of the memory in order of arrival (`http/room.rs`) | 120 MiB |
| a small run beside a slow one ([1021](bugs/1021-waits-beside-a-slow-run-still-double.md)) | waits of 37, 55 and 96 s | the headroom covers one iteration of runs that need a thirty-second of the pools in all | no wait, and no restart |
| many small batches ([1263](bugs/1263-many-small-batches-pass-a-nodes-memory.md)) | 12,723 took a node past 64 MiB | small parcels are refused once their entries take a quarter of the smallest node | within the limit, and taken again when some expire |
| a wide cone on full disks ([1063](bugs/1063-large-reads-on-full-disks-in-pieces.md)) | 503 | a cone with no replay behind it may take half of what a run could | right bits |
| a drain beside a rack that is down | waits | none is possible ([1503](1503-a-drain-beside-a-rack-that-is-down.md)) | a documented wait, tested in `test_racks.py` |

## What is only narrowed

- **Two large runs, one of them slow.** One must wait for a whole iteration of the other. An iteration cannot be set aside.
- **A cone that outgrows one node, on full disks.** A replay in the memory of all nodes would serve more, and was not built. No design serves
  every case, since the nodes' memory can be full too.
- **Small batches are bounded, and not merged.** A merge replaces parcels that forks, open iterations, prefetched rows, leases and the archive
  all refer to by name. It would raise the bound from 131,072 lone batches a GiB to what the ledger holds, and would still need a bound.
  Batches that arrive together already share a parcel.

## What failed

**Runs that yield to readers.** The first version also gave a turn to a window that had waited for 5 s. It passed on quiet cores. On busy ones a node
reached 162 of 128 MiB: the run stopped, all waiting windows went at once, and the run came back 3 s after the last request, while their answers were still held.
A reader decides how long an answer is held, so readers now get no turn. A batch had the same flaw, although no test showed it. Its turn now lasts
while some node reports memory for large requests, for up to 20 s.
