# 11700. What waits for a room that is out

Status: current

**Problem.** One test, `copies_lacking`, both confirmed new data and released old data, and it excused a room that was out. So a seal, a merge or an expiry dropped what both rooms had, for something that one had
([bug 11702](bugs/11702-a-room-that-was-out-lost-old-history.md)).

**Rule.** Only a client's new work has the excuse. An anchor expires only for one that is whole in both rooms, and no records are sealed, merged or fetched from the archive while a room is out. An unfinished restore is new work, and the archive has its records.

| option | outcome |
|---|---|
| stop sealing, and keep the usual limits | the forecast of 1,200 batches every two minutes reaches 65,536 unsealed ids in 110 minutes, however large the nodes are |
| seal only the outage's own records | the loss of that room would leave a table of ids with a hole. No batch could be checked against it, in any fork. Not built |
| seal, and keep the replaced records and segments beside the new ones | frees no memory, and every lookup needs a second path. Not built |
| keep the last anchor that both rooms have, and expire what came after it | the other room could not recompute the commits between, although no batch was new. Not built |
| **nothing is replaced, and unsealed records may fill the ledger's share of memory** | chosen |

**What it costs in availability.** An outage now has a longest time. These figures are computed from the ledger's charges, and not measured.

- *Disks.* The working room keeps three copies of every batch and every anchor. When the reservation is full, batches are refused and runs pause at their next anchor. The alert fires at 85%.
- *Memory.* A batch with an id of 32 bytes, in a parcel of its own, is charged 272 bytes. That forecast adds 0.24 GB a day, and may use a sixteenth of the smallest node: 6 hours with a witness of 1 GB, 4 days with 16 GB, and 17 with 64 GB.
  No alert watches this limit itself. Those for missing copies and for nodes out of service fire ten minutes into the outage.
- *Time.* Counting a simulation's usage visits its unsealed ids, and so does the search for a batch's key. Both slow down as ids pile up. That was not timed.
- A room whose disks are all full is out too, so expiry no longer frees them. The reservation keeps Stratus itself from filling them.

Every such refusal names the room and `stratus remove`. Once its machines are removed there is one rack, and expiry and seals go on.

**A wrong guess.** The first limit was the ledger's usual one, which leaves witnesses out. A witness of 1 GB beside nodes of 64 GB would have run out of memory, just when its vote was needed.
