# 1842. Archiving yields to steps, and is done where the data is

Status: current

**Problem.** Archiving every cycle may cost 5%. `python -m bench.archive --nodes 4 --shares 4 --cycles 3`, on eight reserved cores of a busy box, showed more.

| seconds a cycle, in pairs | no archive | archived |
|---|---|---|
| before | 5.32, 5.17 | 5.65, 5.88 |
| each part is written by a node that holds it | 5.84, 5.05, 5.33 | 6.39, 6.61, 6.05 |
| **also on threads with niceness 15** | 5.54, 5.06 | 5.55, 5.22 |

The work is about 3.5 core-seconds a cycle, a tenth of the whole, and no part of it stands out. It ran on the I/O threads, which go before steps, so one node at a time held up all its neighbours.
The cores are idle for a fifth of a cycle, which is where it now runs. A job that leaves no core idle will still pay that tenth.

**Wrong guesses.** That the cost was the traffic: on one box, writing at the holders gained nothing. It stays, because otherwise nearly the whole state crosses the links in each cycle, but that was not measured on
separate machines. That it was the shared disk: an archive in memory cost as much. And that it was compression: LZ4 is twice as fast as Zstandard on a chunk, for 80% of the size in place of 75%, which would save 0.3 of the 3.5 s.

**A hazard that this removed.** A part took every n-th parcel of the ledger's list. Had that list changed between two parts, a batch would have been listed and never written. A part now has a range of sequences.
