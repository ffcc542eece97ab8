# 1721. Records must not evict the history

Status: current

**Problem.** Two nodes with 16 shares and `--memory 3427MB` have 85 bytes a cell. Their pools have room for 3.3 states beside the rows and totals, and
three states keep a calm record at about 1.5 bytes a cell. Yet a cycle flushed 24.7 GB, where ample memory gives about 14.

The status showed three causes, sampled through a cycle.

1. Records could take half of what was free *if the cache were emptied*. They took up to 500 MiB, which evicted the third state, which
   made the next records three times as large. Their share now leaves out the history. And when one of the first three states
   would be evicted, flushed records that wait for their second holders are dropped from memory, and read back later.
2. Queued steps were told of only one of the two kinds of eviction, and kept the evicted states alive.
3. Resident memory with no reservation is charged to the pool. The charge could fall only with the resident memory, which includes free pages, so
   one peak cost 100 to 200 MiB for the rest of a cycle. The allocator's free pages are now subtracted. A large node's headroom also covers more of
   that memory: size classes alone round its states up by 4%.

| | GB flushed | peak, GB |
|---|---|---|
| before | 24.7 | 3.23 |
| with the first two changes, and the headroom | 22.7 | 3.23 |
| with all | 20.1 | 3.24 |

Each is one run on an overloaded machine, with 3, 12 and 6 threads a node, so the times say nothing. In the last, the cache held over three states from iteration 3 on.

**A wrong guess.** One run flushed 86 GB, and we took that for the memory's cliff. Its records were as large as whole blocks, and the
disk was nearly full, so the likely cause is that the leader allowed no chains. Look at the disks' budget first.
