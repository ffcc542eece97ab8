# 1490. A lease keeps what its commit is recomputed from, and a copy is checked before another is given up

Status: current; replaces 910 and 1240, and the injector of 1244

## The problem

A leased commit past its retention could not be recomputed, so it had to be protected as it was stored: as two chains of differences.
That took third copies (910), whole rewrites on two machines (1107), remnants and the mending of chains (1240), and bases that bad pages might hide.
One link damaged on both holders still lost it. Separately, a returning node released a sound copy beside three that were damaged unnoticed (1244).

## Leases

| option | what a lease of L iterations past the retention keeps | verdict |
|---|---|---|
| more copies of the commit | a whole state for each leased commit, and readers lease nearly all | filled the disks (1107), and did not close the hole |
| hold back the oldest anchor | L/50 anchors, every batch and every commit record. A minute of a small run is thousands of anchors, and an hour of a forecast over a hundred | the smallest change, but slow readers would lose their leases. Not built |
| **keep a span** | one anchor, and the inputs and records of the iterations up to the commit. Leases after one anchor share it | |

A span begins at the newest durable commit that has all its copies when the leased one expires, so expiry no longer waits for any copy of a lease.
A commit that is leased under a tag is its own span, and so keeps its three copies if the tag goes. So is a lease that had expired before an upgrade.
A replay keeps its span too: otherwise the end of a lease would take batches from under it, and the differing digest would stop a sound simulation.
The inputs of a span are not charged to the owner, since readers could then use up the owner's quota.

**Cost.** On disks so tight that a quarter of the unreserved space is less than three states, a lease now ends with its retention. It used to last, on two copies.

**Wrong guesses.** We first gave spans no room under disk pressure, as third copies had none. But a disk that fails a read counts as full, so bad sectors on two of two
nodes ended the very lease that the span was to save. For the same reason, leases do not make way for the replay of an expired commit.

## Surplus copies

A new request has a holder read a record and its chain from the disk. The drain's earlier check fetched a copy, which the cache could answer, and ran only when two copies stayed.
The check comes after the ledger has stopped listing the node, and asks only listed holders. The other order lets two of five holders each rely on the other.
A returning node now keeps its surplus for one round trip after its join. Three flips between the check and the release still lose a value; no rule removes that.

## Tests

The injector of broken chains no longer leaves a way to decode the commit: it may damage any link on every holder, and spares only one copy of a durable commit. That is harsher than before 1244.
Scenarios that required a third copy of a leased commit, or a 503 for a lost one, now require that it is read, under the same faults.
