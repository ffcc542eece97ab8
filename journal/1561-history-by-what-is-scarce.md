# 1561. Choose each block's history by what is scarce, and admit runs by what they hold at once

Status: current

**Problem.** A large node took 138 bytes a cell for a state of 16. With 95, a cycle flushed six times as much and took 3.6 times as long.
With 89 it was refused. Four rules caused that.

1. With less than six states of memory, the leader allowed no chains, so every record was a whole block.
2. The estimate had a whole raw state for the records in flight, although steps and copies wait once those take a thirty-second of the memory.
3. It added the buffers that sort a cycle's rows to the last open iteration's state, which cannot exist until they are freed.
4. The cache dropped earlier states by iteration alone, and kept batches that every runner had already fetched.

**The rules now.**

- Records are always chained if the disk has room. Two states fit wherever a run is admitted.
- A steady record takes these bytes a cell. So every block gets three states first. The rest go by the record's size divided by the
  state's depth, which favours the storm's blocks and needs no knowledge of the observations.

  | states | 2 | 3 | 4 | 5 |
  |---|---|---|---|---|
  | calm block | 4.2 | 1.46 | 1.20 | 1.04 |
  | block in the storm | | 4.2 | 2.8 | 2.1 |

- A batch whose first iteration is committed keeps only memory that nothing else wants.
- The estimate has the records' share of the pool, and counts the sorting buffers and one open state as the same memory.
- Beyond 2 GiB a node keeps an eighth as headroom, not a quarter, because the limits on messages stop growing there. That headroom also
  covers the process itself. Its 90 MB, charged to the pool, had taken the third state from many blocks.

Logs of formats 6 and 8 are applied with the old estimate, because it decided which batches they refused.

**Measured.** Two nodes of four threads on four cores of a busy VM, with four shares, before the last of these rules. One run for each figure, and every answer checked.

| `--memory`, bytes a cell | peak | cycle, s | GB flushed |
|---|---|---|---|
| 400 | 162 | 9.5 | 4.3 |
| 120 | 113 | 9.0 | 4.6 |
| 100 | 93 | 12.5, 12.0 | 7.0, 6.1 |

These nodes have 1 GB, where the process takes 9 bytes a cell and the records' least room 13. With 85 the cycle did not run, since the estimate is then 67 of the pool's 64.
With eight shares a node, 85 bytes a cell give a pool of 68, and by the estimate two open iterations need 61. That size was not run here.

**What failed.** With a least room of 48 MiB for records, those small nodes ran in 85 bytes a cell, peaked at 80, and flushed 7.4 GB.
But a takeover that is promised to pause on nodes of 256 MiB then went on. It stayed within their memory, yet nothing bounds the first
responses of several partners by so little. The least room is 128 MiB.

**Between cycles.** On six machines of eight cores, a node gave back up to 3 GB within a second of a cycle's end, and took it again in the
next, although jemalloc was set to keep free pages for 30 s. The likely cause is that its decay releases whole free ranges, into which the
freed states had merged. A node now turns that decay off, and releases its free pages when it nears its limit or has been idle for 30 s.
In one pair of runs with ample memory and small pages, a second cycle's page faults fell from 88,000 to 50,000, and the peak rose from 163 to 187 bytes a cell.

**Not built.** A pool of state buffers. Near its limit a node releases its free pages and takes them again, which here was 550,000 to 750,000
page faults a cycle, of which first touches explain 460,000 or more. So at most about 1 of 40 processor seconds is left to gain.
