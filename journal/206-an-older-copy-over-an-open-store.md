# 206. A generation number shows an older copy written over an open store

Status: current

**Problem.** `cp` writes into the file that is there, so an old copy of `records` keeps the inode and the disk
id, and often the length. Those were all that [117](117-a-folder-deleted-under-a-running-node.md) compared. The
node stayed listed as a holder of 30 batches that it no longer had, and `lacking_copies` was 0. Two further lost
disks, which five machines should survive, then lost the batches.

**Options.**

| option | why not |
|---|---|
| The modification time | `touch` would stop the node, and users run it to keep scratch purges away |
| Read back the last record that was written | A copy passes through the file in order, while the last record moves. A busy store can write behind the copy and never see it |
| Write a counter once a second | It misses a copy that is made and put back within that second |
| Write a counter with every group | Chosen |

**Decision.** The second page of the superblock has a generation number. For each group the store writes the
records, reads the superblock, writes the next generation, and flushes once. A sound copy of an earlier generation
means that the file was overwritten, and the node stops. The read comes before the write, which would hide the old
copy. An idle store reads once a second. The first page is never rewritten, so a torn write cannot lose the disk's
identity, and a flipped bit fails the checksum and is not taken for an old generation.

**Cost.** One more read and one more write for each group, and no more flushes. Measured on a busy virtual machine
with ext4:

| | before | after |
|---|---|---|
| the system calls for a group of one page, median of 1,500 | 0.19 ms | 0.43 ms |
| an iteration of 64 MB, three runs | 12 to 17 ms | 10 to 17 ms |

The second row is `cargo run --release -p stratus-store --example churn -- FOLDER 4 64`.

**The voter's file** needed no change. redb rewrites its header at every commit, and the voter compares that header
before each write, after each flush and once a second. It then reopens the file, as an old disk.
