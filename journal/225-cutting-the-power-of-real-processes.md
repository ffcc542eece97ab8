# 225. Cutting the power of real processes

Status: current

**Problem.** Four changes that lose confirmed data failed no test: removing the store's `fdatasync`, the flush of a
voter's log, the flush of its folder, and the check that a file has all its copies. The simulators replace the file
with a simulated disk, so they never run the first three lines. The fault tests on real processes use SIGKILL, and the
operating system keeps what a killed process wrote.

| option | why not |
|---|---|
| count `fdatasync` calls with `strace` | shows that a flush happens, but not that it happens before the confirmation |
| `dm-flakey` or `dm-log-writes` | needs root and a block device, so it cannot be part of `make test` |
| a FUSE file system, such as LazyFS | needs `/dev/fuse`, which containers seldom have |
| **a preloaded library that journals unflushed changes** | chosen: it needs only the C compiler that the build needs |

These were judged by their requirements; only the last was built. `tests/power_cut/journal.c` saves the old bytes of
each write, and a flush empties that journal. All disks stop at one random operation, also during start-up. The test
then kills the nodes and undoes the journal: all of it, or any mix of sectors, lengths and renames.

The library sees only the calls that it intercepts. A store that wrote with `io_uring` or `mmap` would pass without
being tested, so the test requires that some cut undid sectors of the store and of the voter's log.

The two short tests take about 20 s each on two cores. `make soak` runs 120 more cuts, some with destroyed disks.

The file's copies are a rule of the ledger, and got a test there: `a_file_is_recorded_only_with_all_its_copies`.
