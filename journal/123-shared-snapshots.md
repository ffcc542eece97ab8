# 123. Stream one shared snapshot to every node that is behind

Status: current

## The problem

After a power cut every node needs the whole ledger at once. The leader encoded it once, but then copied it into
the head of each answer; and each node asked twice, as a follower and with its first proposal. With 80 nodes and
108,000 batch ids the leader peaked at 899 MiB, and the next node at 91. Under a limit of 400 MiB each leader died
in turn. A ledger of over 1 GiB did not fit in a message at all.

The log's tail had the same fault: up to 4 MiB of entries were copied for each node that asked.

The voters' snapshots were already sent in pieces of one shared buffer, and needed no change.

## Options

| option | why not |
|---|---|
| serve only a few nodes at a time | memory is bounded, but one paused node holds a place, and the size limit remains |
| have nodes fetch from each other | it spares the leader's link, which was not the limit, and could spread a damaged replica |
| keep the replica on each node's disk | another thing that an old disk can get wrong |
| **slices of one buffer, at most 1 MiB an answer** | kept; the only one built |

The leader keeps no state for a reader. A request names the snapshot and an offset; if the leader has another one
by then, it sends the start of that. A snapshot is named by its index, size and hash, so a download can go on
at a new leader if the bytes are the same, and a damaged part is noticed. Entries travel in the same way, as
slices of the buffers that the log already holds. Only the task that follows the log reads snapshots; a proposer
waits for it.

## The trap

The tail holds 1,024 entries, which a busy cluster logs in seconds. A node on a slow link would finish the
snapshot, find the entries after it gone, and start again for ever. So the snapshot keeps the entries that follow
it, until they outweigh it by 4 MiB or nobody has read it for 30 s. The leader's extra memory is thus at most
twice the encoded ledger plus 4 MiB, for any number of nodes.

## Results

On a 32-core Xeon VM that was heavily loaded by other work; one run each.

| | nodes | the largest node's peak | the median node's | restart |
|---|---|---|---|---|
| before: 108,000 batch ids | 80 | 899 MiB | 56 MiB | 3.3 s |
| after, with the ids also moved to disk | 80 | 44 MiB | 21 MiB | 1.4 s |
| after 200,000 batches, 10,000 iterations, 1,000 forks and 5,000 departed members | 1,000 | 97 MB | 35 MB | 59 s |

The second row mixes two changes; we did not measure this one alone. The last row is
`PYTHONPATH=tests python -m ageing.herd`, in which every node holds blocks. Its time says little: the load average
was over 100, so the leader gave up on some nodes before they had started, and they joined afterwards.
