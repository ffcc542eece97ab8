# 125. Keep batch ids, old commits and modules on disk, not in the ledger

Status: current

**The problem.** Every batch id stayed in the ledger on every node, at 49 bytes, and each fork copied all
of them and the model's module. The lab sends 864,000 ids a day. After 26 days the ledger no longer fitted
in one message, and no node could join. `/history` built every id as JSON, so one call of
`sim.statistics()` killed three nodes of five. But an id cannot be forgotten: a resent batch must count
once, however old it is.

## Options

Only the last was built. The others were rejected on paper.

| design | why not |
|---|---|
| Forget ids after a time, or require increasing ids | Breaks the promise. |
| A Bloom filter in the ledger | 400 MB a year on every node, and a hit still needs the exact record. |
| A B-tree on each voter's disk | Applying an entry would read the disk, and other nodes could not apply it at all. |
| Ids sharded among owner nodes | A second consensus problem: taking an id and recording its batch must be atomic. |
| **Immutable sorted files, merged in the background** | They are named values, so storing, repair and drain already work. |

## The design

A simulation has three tables: the hash of an id to its sequence; a sequence to its id and acknowledgment;
an iteration to its digest and statistics. New records are in the ledger. One node seals them into a
*segment*, stores it on three machines, and proposes a command that takes them out of the ledger.

**No index.** Keys are hashes or consecutive numbers, so each page takes an equal range of keys, and a
key's page is computed. An id's row is 16 bytes. A lookup reads one 64 kB page of each segment at that
segment's holder, and only matches come back. It runs while the parcel is being stored, so it adds no
round trip to ingest. Nothing is cached, so no cache has to be bounded.

**The check cannot go stale.** The command says below which sequence the node checked. The ledger checks
the rest itself, and refuses the command if it has since sealed any of those. The node then checks again
and proposes the same parcel.

**Sealing when batches begin.** A threshold of 4,096 ids alone would leave that many in each idle
simulation, and have each fork copy them. So ids are also sealed when 32 have begun to take part. That
needs no timer, and for a forecast it falls just after ingest, when no check is in flight.

**Merging.** A model of a year of cycles (262,800 equal seals) gave:

| policy | most segments | times each record is rewritten |
|---|---|---|
| merge equal sizes, as a binary counter | 18 | 18 |
| at most 6; merge the newest until each is larger than all newer ones (Bigtable) | 6 | 383 |
| at most 4; merge the neighbours whose sizes differ least | 4 | 47 |
| **at most 6; the same rule** | 6 | 25 |
| at most 8; the same rule | 8 | 20 |

A fixed count keeps both the ledger's size and a lookup's cost constant. The ledger's own test
(`cargo test -p stratus-ledger age -- --nocapture`, 40 batches a cycle) has 8,755 bytes after one day and
8,768 after thirty, with 15.9 rewrites.

**Forks** list their parent's segments, and a few ranges of batches that they did not take. The table of
ids is only a hint, which the table of batches confirms, so it needs no filtering.

**Modules** are files of the same kind. The ledger has a hash, and a fork without a new model shares the file.

## Wrong guesses

- *A fork's batches are a prefix of its parent's.* Not if the parent is itself a fork with
  `later_batches`: its own batches have higher sequences and begin earlier. So an exclusion has a range of
  first iterations as well as a range of sequences.
- *Sharing immutable segments is free.* Each fork kept the segments that its parent went on to merge. In
  the model, 1,000 forks over a year kept 15 times the archive. Now a merge moves the forks to its output,
  with a limit on the keys that each can see.
- *A paused node will make a stale check.* It caught up before it checked, so the first scenario passed
  with the refusal removed. Planting the bug showed that. The scenario now stops the node between its
  check and its command.

## What remains

- A segment has one set of holders. After a year three nodes hold most of 25 GB, verify it at each start,
  and keep a catalog entry for each page: an estimated 20 MB. Dividing large segments among holders would
  spread this. [221](221-files-page-by-page.md) and [222](222-verifying-archives-after-joining.md) do both.
- If all three holders of a segment are away, the simulation takes no batches.
- A merge that fails starts again from its first page.
- Each generation of forks adds one or two exclusions, up to 16,384.
