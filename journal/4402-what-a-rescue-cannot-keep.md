# 4402. What a rescue cannot keep (K6)

Status: current

A rescue is for a cluster that has lost most of its voters' disks, which is beyond the limits of every promise about the log.
[4401](bugs/4401-a-rescue-gave-up-archived-commits.md) fixed the one loss of something that still existed. These remain.

| limit | why no fix is possible |
|---|---|
| Acknowledged work is lost, and commits that were read come out otherwise | An entry is acknowledged once a majority has it. Take two histories that differ only in such entries, and destroy that majority. The survivors' disks and memories are then equal in both, so they can neither rebuild the entries nor know of them. Waiting for every node instead would let one paused machine stop all commits, against P28 |
| A revoked token works again | A revocation is such an entry. Revoking all tokens would lock out every user and the service, which P172 has go on by itself. An archive's catalog may know of the revocation, but it lags, and not every cluster has one, so the guide's step would stay. That partial measure was not built |
| Old voters that reach no rescued node go on as a second cluster | To them, the survivors have crashed, and P28 requires a majority to go on. To the survivors, they are destroyed. No message tells the cases apart, so the operator must. The first message that does pass stops them (P119) |
| With no voter's disk left, and every other node restarted, nothing can be rescued | No copy of the ledger exists then. Having every node write it would only move the limit to more lost disks. The archive is the copy for this case |
