# 112. Bind each folder to one founding of its cluster

Status: current

## The problem

Twelve nodes lose power, and the first loses its disk. It is started with `--found` by mistake. The
other eleven asked it who led, were told that it did, joined its empty ledger, and released every record
that this ledger did not keep: all of them. Certificates were the only identity that the protocol had,
and both foundings had the same ones. Consensus had a random cluster id, but used it only for votes.

Reading the code showed a second way in. `--found` looked only for `raft.redb`, which a node that never
voted does not have. So `--found` on such a node's own, full folder emptied it as well.

## Options

Only the last was built.

| option | why not |
|---|---|
| Ask the seeds before founding | After a power cut they are all down. It is kept as a courtesy: see below |
| Record the founding in the cluster folder | That folder is copied before the first start, and may be read-only |
| Put the id in the ledger, and check it when following | Requests for data would still pass between two clusters, and their names (simulation 1, iteration 2) are the same in both |
| Check the id in the TLS handshake | An empty node learns its id after its connections are open |
| Put the id before every message | 8 bytes a message, and one place to check |

An empty folder takes the first id that it hears, and flushes it before it acts on that message. So no
record and no vote is ever on a disk without the id. The id is the name of an empty file: the fault
tests flip bits in every file, and a damaged id would make a full folder look new. A voter's log holds
the id too, which closes the gap between founding and saving the name.

A node of another founding counts as silent, not as an empty disk. Three voters therefore wait until the
stray node is emptied. That costs time, and the health check names the node.

`--found` is ignored if the folder has an id or any record, or if a seed answers with an id. So a
`--found` left in a unit file is harmless as long as one seed is up.

## The other mistakes

| mistake | what happens |
|---|---|
| `--join` names another cluster's node | other certificates: no connection. The same ones: ignored, and logged |
| two founders | two clusters that ignore each other |
| `--dir` is an empty folder | a new, empty disk. The real folder is untouched, and joins again later |
| `--dir` is another cluster's folder | refused, or with the same certificates it stays in its own cluster |
| `--dir` holds somebody's file named `records`, `seeds` or `crash` | it was taken for a damaged file and overwritten. Now refused |
| `--disk` is less than the folder holds | the store stops growing, and drops nothing (from reading the code) |

`tests/planted/second-founding-is-followed.patch` takes the check out.
