# 1951. The archive uses LZ4, and takes batches from memory

Status: current

**Problem.** Archiving every cycle cost 6.4% on 32 cores, and may cost 5% ([1842](1842-archiving-yields-to-steps.md)).

Variants took turns, cycle by cycle, on one cluster of four nodes and four shares (f4576730). Each figure is the mean of ten cycles, and is uncertain by about 0.04 s.

| | a cycle, s | its processor time, s |
|---|---|---|
| parts are reported, and not written | 2.91 | 59.7 |
| as before | 3.05 | 63.7 |
| all but writing the files | 2.99 | 62.5 |
| **LZ4 for states** | 3.01 | 62.7 |
| LZ4, and chunks four times as large | 3.04 | 63.2 |
| LZ4, and one file at a time | 3.01 | 63.6 |
| LZ4, after the next cycle's first eight iterations | 3.02 | 62.2 |

**A wrong guess** was the disk, which is full of work while batches arrive. Waiting for a quiet disk gained nothing. The cost follows the processor time. So:

- States are compressed with LZ4, in 0.18 s where Zstandard took 0.33. They take 81% of their size in place of 77%.
- A parcel that is in memory is not read from the disk. Its batches' fingerprints are still checked.
- A flushed file leaves the page cache. Clearing new pages was an eighth of the archive's threads' time.
- The third copy of the anchor waits for the archive's reads, as for an export's ([1950](1950-an-export-near-the-disks-rate.md)).

The last three were not timed alone. Together, `python -m bench.archive --nodes 4 --shares 4 --cycles 3 --pairs 3` gave 0.99 and 1.02.
On two hosts so busy that cycles with no archive took 3.5 to 4.8 s, it gave 1.01 and 1.31.

**Taken up again after 7741e765,** and not timed again. Three points needed a look:

- That release was built without LZ4, and would call the new chunks damaged. So the archive's format is now 5, which it refuses by name.
- A mended chunk of an older state has LZ4, under a document that names Zstandard. Each Blosc frame names its own compressor, and `test_format_3.py` has xarray read such a store.
- The crate `lz4-sys` is under the MIT licence, and the library in it under BSD-2-Clause.
