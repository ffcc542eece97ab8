# 186. One box, before and after: only three nodes got faster

Status: current

**Problem.** The recent work on speed was measured on an overloaded Xeon, mostly in small benchmarks. Did
a whole cycle gain?

We timed 0d2d0f4 ("old") and 7a62dcf ("new") in turn, on a 32-core AMD EPYC VM that ran nothing else
(family 25, with AVX2 but no AVX-512). Each cell lists seeds 48170, 48171 and 48172. The command is
`python -m bench --seed SEED` with the row's arguments, and `--limit skip` wherever no yardstick is shown.
Every answer was right: the whole state was checked, or at 1,000 nodes `--check windows`.

| | old cycle, s | new cycle, s | new core-seconds | old wire, GB | new wire, GB |
|---|---|---|---|---|---|
| `--nodes 8 --cores 8` | 13.39, 12.91, 12.38 | 13.51, 12.59, 13.95 | 104, 97, 108 | 4.2 to 4.3 | 2.2 to 2.3 |
| `--nodes 16` | 5.46, 5.19, 5.59 | 6.37, 5.55, 5.53 | 141, 134, 132 | 5.0 to 5.1 | 2.4 |
| `--nodes 3` | 9.37, 8.59, 8.83 | 6.24, 5.29, 5.03 | 122, 114, 110 | 3.7 to 3.8 | 2.1 to 2.2 |
| `--nodes 1000` | 23.20, 17.34, 17.98 | 22.18, 23.41, 21.19 | 653, 696, 607 | 16 to 19 | 5.4 to 5.6 |

| ratio | yardstick | new | target | |
|---|---|---|---|---|
| core-seconds on 8 nodes, over the limit's | 18.9, 19.6, 20.3 | 5.47, 4.94, 5.29 | 3 | missed |
| the cycle on 8 cores, over the rival's | 5.23, 5.55, 6.78 | 2.58, 2.27, 2.06 | 1 | missed |
| the cycle on 32 cores, over the rival's | 3.66, 4.03, 3.71 | 1.74, 1.38, 1.49 | 1 | missed |
| 3 nodes over 16 | | 0.98, 0.95, 0.91 | 1.2 | met |
| 1,000 nodes, new over old | | 0.96, 1.35, 1.18 | 0.6 | missed |

The largest node's peak memory rose: from 318-339 MB to 439-451 on 8 nodes, from 203-234 to 292-297 on 16,
and from 758-866 to 1,155-1,212 on 3. On 1,000 it fell from 127-138 to 79-87.

The VM's host was shared. Its processors waited 30 to 98 s for the host in each round of the new commit,
and 11 to 20 s in the old one's, whose rounds were shorter. Half an hour earlier, on a VM that waited
under 4 s, single unchecked runs of seed 7 with d029af6 as "new" gave:

| | old | new | new, with thin LTO | new, in `/dev/shm` |
|---|---|---|---|---|
| 8 nodes on 8 cores | 10.58 | 9.57 | | |
| 16 nodes | 5.27 | 4.70, 4.90 | 4.80 | 4.75 |
| 3 nodes | 8.30 | 4.64 | | 4.95 |
| 1,000 nodes | 20.29 | 20.62 | 19.49 | |

So on 8 and 16 nodes the gain is between nothing and a tenth. The disk is not the limit. Link-time
optimisation (thin, four code units) is within the noise, and is still not worth a longer first build.

## The profile

Core-seconds by thread, in those earlier runs:

| | 16 nodes, old | new | 1,000 nodes, old | new |
|---|---|---|---|---|
| steps | 84.8 | 84.1 | 159 | 156 |
| the protocol | 19.7 | 24.7 | 358 | 411 |
| writing | 19.2 (6.8 in another run) | 3.9 | 48 | 29 |

Shares of busy time on 16 nodes, from `perf record`. The old profile is of the whole second VM, and the new
one is of the nodes on the first.

| | old | new |
|---|---|---|
| folding | 33% | 33% |
| copying | 9.6% | 7.4% |
| the encoder's three largest functions | 6.5% | 11.3% |
| interpolating | in the module | 3.4% |
| encryption | 3.0% | 1.2% |
| the digest | 1.2% | 2.2% |

**The wrong guess** was that gains in small benchmarks on a Xeon would add up elsewhere. On this processor
the fold's share did not move, and halving the bytes on the wire costs about what it saves on loopback.

## Left to do

- **Raw halos where shares are thin.** With `Gather::exchange` returning `None` if the ledger
  `is_spread_thin`, 1,000 nodes took 17.7 s and 515 core-seconds (the protocol 334), against 20.6 s and 618
  for the same seed on the other VM. They sent 15.1 GB. That is one unchecked run, so it is not adopted.
  It would undo the loss at 1,000 nodes, but not reach the target.
- **The fold with AVX2 on an EPYC** has not been tuned.
- Reads and disk use over 20 cycles were not measured on 1,000 nodes.
