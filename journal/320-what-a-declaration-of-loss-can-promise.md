# 320. What a declaration of loss can promise

Status: replaced by 602

[311](311-a-moved-node-shows-no-lost-disk.md) left four failing seeds of the consensus simulation. Replay one with
`RUST_LOG=info STRATUS_SEEDS=1 STRATUS_FIRST_SEED=20138 cargo simulate-consensus random_faults`.

## Seeds 20468, 21299 and 21611: the status named too few voters

We had blamed the simulated operator, who declares a loss only once. The fault was in the status. In each seed a disk was
lost during a change of membership, so the joint membership had a missing voter in each of its two sets. The status named
only the first set's. After that declaration it named the second set's, although the guarantees promise one command.

The status now names the missing voters of both sets. The three seeds pass with the operator unchanged.

## Seed 20138: an old disk with `--lost-voter` still on

A pair lost a disk. The survivor was restarted with `--lost-voter`, and its disk was copied before it had replaced its partner.
Later it was cut off and started from that copy, still with the option. It won the same term a second time.

That start has the same disk and the same command line as the first one, which had to elect a leader. It hears nobody, and
the first start need not hear anybody either. So **no rule about a start-up option can allow the first and refuse the second.**

| option | result |
|---|---|
| record on the disk that the declaration was used | the old copy does not have the record |
| bind the declaration to the term, the log position or a number drawn at each start | a copy made while the voter waited still matches, and that is when a careful operator makes a backup |
| let the declaration expire | safety would depend on clocks |
| remember any newer log that was heard of, as a sole voter does | tried. The seed still failed, because the copy never hears its partner |
| require an empty node at the lost voter's address as well | fails if the replacement was another machine, and stops a pair whose other machine is gone |
| send the declaration to the running process, and remove the option | sound against a forgotten option. It needs an authenticated request that works without a leader, and changes a documented procedure. Not built; it is the right next step |
| **keep the limit** | chosen: a declared voter counts as a bad disk of the old copy's membership, so this is two bad disks of two |

So the system is unchanged, and **the hazard remains for an operator who leaves the option on**. `docs/consensus.md` and the
option's help say to take it away.

Commit 6415c72 made the simulated operator remove the option before restoring such a copy, so that the seed passed. An
independent review found that less strict, and it was undone. The simulation therefore still finds this defect on rare seeds,
and `make soak` can fail on it until the declaration is sent to the running process.
