# 342. A cycle on 18 machines after the slack: about 4% faster, and 0.66 of 0f04562

Status: current

18 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load --limit skip`. The hosts were busier than in
[263](263-where-a-cycle-goes.md), so compare only within a table. Every run checked single iterations. The calm runs of 0f04562 and
c9766c6 also passed the check of a window through the whole first cycle.

| calm, in turn, seeds 21 to 23 | 0f04562 | 9c3e70b, before [340](340-slack.md) | c9766c6 |
|---|---|---|---|
| a cycle, s | 38.2, 36.7, 36.6 | 26.0, 24.5, 25.4 | **25.2, 24.1, 23.4** |
| a node's processor time, s | 20.4, 19.7, 19.9 | 12.8, 12.3, 12.5 | 12.8, 12.6, 12.2 |
| the mean node's waiting, s | 7.2, 6.6, 6.3 | 4.9, 4.0, 4.6 | 5.3, 4.4, 4.2 |
| received by a node, MB | 643, 645, 656 | 623, 613, 617 | 554, 550, 547 |
| the largest node's peak memory, MiB | 896, 959, 973 | 1,053, 1,101, 1,024 | 983, 1,153, 999 |

**The target of 0.5 is missed.** The gain over 9c3e70b is 1.1 s, which is near the noise. One earlier pair, before the leader's share
was reduced, went the other way: 28.0 against 27.0 s. Waiting did not fall, because slack replaced
[backup steps](341-deleting-backup-steps.md), which had hidden a similar amount at the price of more bytes.

The timed build lacked one commit of c9766c6, 9ddc00f, which concerns only models with stages. Two later runs of 0aa84b1, not in turn
with anything, took 25.2 and 27.7 s and received 574 and 570 MB. Their plans moved more blocks; we found no other cause.

| forecast day, one run each | its cycles, s | received by a node, MB | the slowest 1% of reads, s |
|---|---|---|---|
| 9c3e70b, seed 7 | 39.9, 39.7 | 858, 873 | 0.79 |
| the same again | 45.1, 43.5 | 934, 962 | 0.66 |
| e9f2183, which has the slack and no backup steps, seed 7 | 41.1, 45.4 | 799, 854 | 0.94 |
| with shared entries for leases too, seed 7 | 41.2, 37.1 | 799, 786 | 0.74 |
| c9766c6, seed 24 | **38.4**, 34.5, 36.9, 35.9, 35.9 | 769 to 828 | 0.68 |

The last run peaked at 1,334 MiB, when 16 nodes carried 18 shares.

## The profile

The mean machine in the runs with seed 21, from `/proc`, in seconds:

| | 9c3e70b | c9766c6 |
|---|---|---|
| step threads | 8.6 | 8.6 |
| the node's other threads | 3.9 | 4.1 |
| tunnels, kernel workers, the benchmark and the sampler | 6.4 | 6.0 |
| stolen by the host | 3.0 | 2.8 |
| idle | 4.2 | 3.9 |

The core is busy or stolen for 21 s, and half of the old cycle is 19 s. So no schedule can reach the target. By `perf`, first touches of
memory take 1.7 s of a first cycle. Cutting and coding halos is 28% of the protocol's thread, TLS and sockets are 30%, and the rest is flat.

## Four smaller changes

| change | why | measured |
|---|---|---|
| The codec gives its two-bit code to the side towards which the prediction was rounded (`codec/src/number.rs`) | Late residuals are mostly 0 or 1 unit in the last place, and the fraction that rounding drops says which sign is likelier | A late calm record takes 1.08 bytes a cell, not 1.18, and a chain 7% less. Encoding takes 3% longer and decoding 10% |
| The client sets `TCP_CORK` while it sends | TLS wrote a packet for each 16 kB record | Plain Python sent 250 MB in 1.13 to 1.27 s, against 1.35 to 1.49, on two machines. A third was too noisy to tell |
| A lease waits up to 60 ms to share an entry while a run is under way | With 40 readers, the voters were four of the five busiest nodes | Consensus and its log took 1.6 to 2.1 s of a voter's cycle, against 2.0 to 2.9 |
| The leader's guessed speed is a fifth lower | Loading does not show the cost of leading. Guessed at 1.35, a leader was busy for a whole cycle of 41 s | Not timed alone |

[263](263-where-a-cycle-goes.md) found no gain from `TCP_CORK` in a whole ingest. It is kept for large clusters, where the slowest client's
machine sets the time.

## Not built

| idea | why not |
|---|---|
| A Rice code for late residuals | 6% smaller, but its codes grow quickly in the long tails of first differences |
| Predicting from iterations up to eight back | 14% smaller, for three more states in memory |
| An entropy coder that knows the dropped fraction | 15% smaller at best, which is about what its processor time would cost |
| Writing the anchor after its commit | The last iteration takes 0.4 to 0.6 s more than the others. The next chain would depend on a record that is being replaced |
| Dropping parcels from memory after the first iteration | About 100 MB fewer page faults, but a takeover would read them all again |
| Writing a new state over the oldest | The allocator already reuses that buffer ([262](262-page-faults-and-peak-memory.md)) |

**Ingest on 270 machines is not explained.** It took 8 s for 405 MB a client and 10 s for 600 MB, so about 4 s do not depend on the bytes.
A client needs 2 to 3 s of a typical core for 405 MB. We suspect the first packets between machines, but could not test that on 18.
