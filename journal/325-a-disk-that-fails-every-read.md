# 325. A disk that fails every read stops its node

Status: replaced by 660

**Problem.** Seed 910370926 of the random simulation, one in 20,020, ended with no copy of anything. We had listed it as a
stall. In a pair, one disk failed every read for some seconds. Scrubbing took each failure for a bad sector, and the node
dropped all its records, although their bytes were intact. The other disk was emptied after the first had recovered.

The same rule would have emptied every node of a cluster whose volumes share a controller or a storage network, with no disk lost.

| option | why not |
|---|---|
| never drop a record because of a failed read | a bad sector would stay listed as a copy, and never be repaired |
| keep the record but stop claiming it, and try it again later | a third state for every record, with its own rules for space and chains |
| **if the superblock cannot be read either, refuse every change and stop the node** | |

**Decision.** `crates/store/src/read_guard.rs` wraps the disk. A release does no I/O, so while writes are refused nothing is
destroyed, and the next start finds all the records. The node stops by the rule that it already had for an emptied folder.

**The cost** is a restart after a short outage of the disk, which used to cost a copy of the whole disk.
