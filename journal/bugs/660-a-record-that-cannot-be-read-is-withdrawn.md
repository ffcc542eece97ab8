# 660. A record that cannot be read is withdrawn, not released

Status: current

Area: copies and disks

**How it showed.** Reads failed for 3 s on every node, and no byte changed. One client's read made each holder in turn release its
record, and a tag was lost for good. Seed 910370926 of journal 324 was the same through the scrubber. [672](672-a-disk-that-cannot-be-read-takes-no-work.md) is the
opposite mistake, which the same rule ends.

**Cause.** Any error of a read was taken for damage to that one record, and said nothing about the disk.

| option | why not |
|---|---|
| keep the record and go on counting it | an unreadable disk would stay listed for ever |
| stop the node when the superblock cannot be read either | a short outage of shared storage would stop every node until an operator came |
| **withdraw the record, and read it again** | |

**Fix.** One rule (`storage/unreadable.rs`). A record that fails a read leaves the catalog, with the records that were coded against it, and
the node joins again without them. Its pages stay. It is read again every second, and is released only when it has been replaced, has three
copies elsewhere, or is no longer wanted. The node takes no work until a probe has been written and read back, so one bad sector
costs it about a second, and a cluster of two can repair that record in place.

Our first version let a draining node leave once the ledger listed it for nothing. The new random fault of [670](670-the-simulator-draws-read-errors.md) lost an initial state that way at
once. A node now stays while any of its records, withdrawn or not, lacks copies on the nodes that stay. Another seed showed that a replacement
which failed to be written took the withdrawn record with it, so that now stays until its replacement is flushed.

In the store, scrubbing reports such records and keeps them: all at once, if the superblock cannot be read either. Every flush reads the
superblock back. The scans at the start used to take unreadable pages for free ones. They now fail, unless the pages look like bad sectors: fewer than
256 in one read, each failing three times while the superblock can be read.

The simulator's injector had also destroyed a second disk while a paused node had yet to hear of its damage. Such a report now counts as damage
that has not been repaired.

**Tests.** `unreadable::` among the scenarios; with records released as before, `read_errors_that_pass` fails on six seeds of six. The store's are in `faults.rs` and `deferred.rs`.

**Cost.** An outage that the scrubber meets starts the repair of that whole disk. A disk with 1 MiB of dead sectors in a row has to be copied
or emptied before its node starts.
