# 1162. The checks after the last fixes

Status: current; later checks are in [1360](1360-the-last-checks.md)

Area: checks and costs

The machine had 32 cores, and a load of 70 to 160. Each check names its commit. After 0cb15612 the nodes changed three times: [1048](1048-a-node-kept-differences-without-their-base.md), [1149](1149-large-parcels-in-use-added-up.md) and [1011](1011-a-learner-with-the-newest-log.md).

## From outside

On 0cb15612, sixteen runs of 130 s on fresh seeds made 216,285 requests beside 132 faults. None broke a promise.

| checker | profile | nodes | seed | requests | faults | options |
|---|---|---|---|---|---|---|
| recorder | pair | 2 | 4077927 | 10241 | 9 | |
| recorder | disk | 5 | 4301457 | 9123 | 6 | |
| recorder | plain | 11 | 4112795 | 8669 | 8 | `--forecast` |
| recorder | memory | 3 | 6493438 | 10492 | 5 | |
| audit | plain | 3 | 4986964 | 17749 | 11 | `--flood` |
| audit | shared | 10 | 7653851 | 17388 | 8 | |
| audit | disk | 5 | 9864608 | 19214 | 5 | |
| audit | memory | 3 | 4796188 | 12614 | 6 | |
| recorder | plain | 3 | 8460115 | 10003 | 8 | |
| recorder | plain | 4 | 4515967 | 14771 | 11 | `--flood` |
| recorder | shared | 6 | 1171448 | 9476 | 7 | |
| recorder | plain | 7 | 3706706 | 9061 | 9 | `--early-drain` |
| audit | pair | 2 | 7537922 | 15687 | 15 | |
| audit | plain | 4 | 4358922 | 16245 | 11 | |
| audit | plain | 5 | 2210528 | 14221 | 4 | `--early-drain --forecast` |
| audit | plain | 11 | 9598316 | 21331 | 9 | |

## Other checks

| check | commit | result |
|---|---|---|
| the 103 scripts of the bugs of 0.2.0 | 0cb15612 | all pass |
| `make fuzz`, ten minutes for each of its 13 tests | 0cb15612 | passes |
| the compiler's fuzzer, ten minutes of each mode, plain and shaken | e9b32791 | one find, fixed in [1161](1161-a-range-between-two-booleans.md) |
| the stress test of a cluster, seeds 56169777, 66434096, 66498171, 46829092 and 33372957 | e9b32791 | all pass |
| P28 under closed ports, lost large packets, one-way and scattered cuts: ten fresh seeds, each on 3, 5 and 11 nodes | 04654b9b | kept in all 30 |
| the consensus simulation, 20,000 seeds from 82791600 | 214880ed | one failed, fixed in [1011](1011-a-learner-with-the-newest-log.md) |
| the same, from 151392033 | beed4366 | all pass |
| the simulator, 20,000 seeds from 345300839 | 214880ed | all pass |
| sixteen more runs from outside, with 222,063 requests and 116 faults | d22336c3 | no violation |

The later changes to the engine act only on sizes and faults that the random simulation does not draw. Six seeds give the same traces on 04654b9b as on 214880ed.
Earlier sweeps failed on seeds 132009195, 263885735 and 631034744, about one seed in 10,000. [1040](1040-a-spare-copy-was-released-while-a-promise-could-list-it.md), [1042](1042-a-right-block-was-coded-against-a-wrong-one.md) and [1026](1026-a-reader-waited-for-a-cut-off-holder.md) fix them.

`make soak` and `make planted` have not been run whole on these commits. `make launchers` and `make test-wheel` last ran before the fixes from 1000 on.
