# 117. A folder deleted under a running node

Status: current

**Problem.** Linux accepts writes and flushes to a file that has lost its name. We deleted the files of two
of three running nodes, 30 s apart, as a scratch purge would. Every commit was still confirmed, every node was
healthy, and `lacking_copies` was 0. After a restart the cluster had no majority. No fault test had found it,
because each one killed a node before it touched the disk.

**Decision.** `GuardedFile` remembers its path, inode and length, and compares them before each write, after
each flush, and once a second. The store and the voter's log both use it. Each comparison is one `stat`.

| harm | found by |
|---|---|
| file or folder deleted or renamed | the path leads nowhere |
| replaced by another file | the inode |
| truncated | the length, *before* the write, since a write past the end would restore it |
| overwritten in place by another node's store | the disk id in the superblock |
| the voter's file overwritten by an older copy | redb's header, which every commit rewrites |

A node that has lost its store stops, and a supervisor starts it as an empty disk. A voter that has lost only its
log reopens the folder, as after any failed flush.

**Considered, and not built.**

- *The link count alone.* It misses a rename and a truncation.
- *The modification time.* It would find every overwrite. But users `touch` files to keep a purge away, and that
  would stop every node at once.
- *Writing the open file back.* The process can still read all of it, so this could survive a purge of every
  machine at once. But it would undo a deliberate `rm -r`, and an old image could reappear under a node that has
  since been started there.

**A wrong guess.** We first required a superblock whose checksum holds. An existing test flips a bit in all
sixteen copies and expects scrubbing to mend them. Rot is a different fault, so only the disk id is compared.

**Not found at once, until [206](206-an-older-copy-over-an-open-store.md).** If the store's file is overwritten in place by an older copy of itself that is no
shorter, new receipts are sound, and the records that it lacks are found by reads and by scrubbing, within ten minutes.
