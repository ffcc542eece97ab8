# Charging assignments, probes and exact sums

**Problem.** The quotas had been rewritten twice from the same start. [Entry 370](370-one-footprint.md) made one footprint for quotas
and disks, and charged a run's readings in full when it was asked for. The other line of work reserved records as a run goes, and
charged pending forks, blocks and inherited segments.

**Choice.** The second stays, and the features' charges were added to it (`users/charges.rs`). Logs of format 8 must replay with its
exact numbers, so keeping the first would have meant keeping both. It also lets an endless run have probes: readings are reserved 32
commits ahead like other records, where the footprint refused such a run. The footprint is in c66de0be.

| what | counted as |
|---|---|
| a statistic | 19 bytes of disk for each word: 1 word, or 33 if it is exact |
| readings | their size and 12 bytes on disk; in the ledger, those of up to 100 commits or 1 MiB |
| a multiple of `keep_every` | an anchor, when the run is asked for |
| a piece of an assignment | a parcel, from its arrival. Sending it again is free |

Admission gained four terms. They are read from the kernel's and the worker's allocations, and not measured.

| what | memory |
|---|---|
| an assignment | the assigned cells that the largest step reads, and a copy of that step's input |
| stages | three copies of what a step reads, with the scratch fields |
| exact totals | 32 bytes a field in a step, and 48 in a shard, instead of 8. Sums that spill need more, which `crowding.rs` corrects |
| the ledger's replica | once for all runs, like the largest workspace. Its first MiB counts as a part of the process: counting all of it left two scenarios' tiny nodes one open iteration |

**One source.** A draft names a hash of the whole assigned state, and refuses a part with another. That was not enough: once the
assignment was complete, a client with other values and the same id got its acknowledgment, since a part cannot be compared with the
whole's fingerprint. The acknowledgment now keeps the source too.
