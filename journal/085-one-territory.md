# 85. Where shares are small, give each node one territory

Status: current

**Problem.** A stand-in cycle took 48 to 53 s on 1,000 nodes, and the cost was in messages
([27](027-a-thousand-nodes.md)). [Two layers](030-two-layers.md) give every node a slice of the calm and a
distant slice of the storm, so 49 neighbours where one cube has at most 26.

**The idea.** The two layers were there to balance flushed bytes. But a node flushes what it runs *and the
copies that it holds*, and those need not be equal. The storm is about half of the arithmetic and 2% of
the state. So let half of the nodes run only the calm, two shares of it each, and hold next to no copies;
and let the others run only the storm, and hold the calm's copies. Both loads are even, and every
territory is single and twice as large. Journal 30's "one curve" came close to this, and lost only because
its copies ignored who ran what.

**Modelled**, for a storm's second cycle, with the columns of journal 30:
`cargo run --release -p stratus-planner --example compare designs`. The last column is on a busy Xeon VM.

| nodes | design | work | flush | core-s | halo | blocks a node | neighbours | moved | ms |
|---|---|---|---|---|---|---|---|---|---|
| 64 | two layers (07a7e96) | 1.05 | 1.05 | 1.95 | 0.93 | 10.2 | 34 | 2.5% | 8 |
| | **one territory** (f68cf96) | 1.08 | 1.13 | 1.77 | 0.77 | 5.0 | 16 | 3.1% | 8 |
| 400 | two layers | 1.11 | 1.09 | 2.84 | 2.77 | 9.9 | 49 | 2.1% | 36 |
| | **one territory** | 1.15 | 1.14 | 2.35 | 1.86 | 4.3 | 28 | 3.2% | 26 |
| 1,000 | two layers | 1.14 | 1.10 | 3.63 | 3.88 | 7.8 | 49 | 2.1% | 65 |
| | **one territory** | 1.28 | 1.24 | 2.77 | 2.63 | 3.1 | 26 | 3.4% | 36 |

Every node still works: the idlest of 1,000 has 0.74 of the mean. After 150 cycles of `drift` a node has 36
neighbours, where it had 72. Twenty storms, a line, a sheet, a point, a gradient and half the grid stay
within 1.19 on 64 and 400 nodes, and 1.30 on 1,000.

**Measured**, in turn on an idle 32-core EPYC VM, with new seeds and every answer checked:
`make bench ARGS="--nodes N --limit skip --check windows"`.

| nodes | two layers (07a7e96) | one territory (4dc8975) | observations triggered again |
|---|---|---|---|
| 64, two cycles of one run | 9.3 and 9.7 s | 8.9 and 8.7 s | 114%, now 80% |
| 400 | 27.5 s | 21.9 s | 254%, now 204% |
| 1,000, two runs | 53.3 and 47.7 s | 33.2 and 28.7 s | 368 and 385%, now 282 and 271% |

## What it costs

- **The first storm moves half of the state**: 59 to 74% as measured, and once 98%, because loading knows
  of no storm. Those bytes are one to four iterations' halos. A storm that moves on takes 4 to 5% on 64
  nodes. One that appears or dies out costs the half again.
- **Copies flow one way**, which doubles that direction of a link. So large shares, which pay by the byte,
  keep two layers: real load and full size are planned as before. A share counts as small once its halo
  outweighs its coded copy, on 32 nodes or more (`grain.rs`). Small shares were not run on separate machines.
  On 16 nodes the model gains 6% of the arithmetic and loses 3% in balance, so we did not run that.
- **The cost of an observation now matters.** With like mixes, a wrong guess cancelled out. So a plan
  remembers what was measured, or each cycle would undo the last one's correction; and a node's speed is
  compared with that of nodes of like mix (`coordinator/mix.rs`), or the whole calm could look slow.
- **A late node's work divides less evenly**: its busiest partner inherits 0.44 of it, not 0.32. On 64 nodes
  (02d0da9), pausing another node in every iteration cost 15, 16 and 33%; a node at a tenth of its speed, 2
  and 10%; and pausing the busiest, 0.3 s.

## What was tried on the way

These are modelled, on 1,000 nodes unless stated.

| choice | trials | kept |
|---|---|---|
| how far a cut may overfill | 8%: 33 neighbours, work 1.14. 12%: 29, 1.21. 16%: 26, 1.29. 24%: 24, 1.31, and flush 1.46 | 16%, and less on fewer nodes |
| blocks of a whole share, not 0.6 | 0.4 fewer blocks a node, the same neighbours, and a partner inherits 0.6 | no |
| partners first, then copies among them | flush 1.47 to 1.59: one block is half of a holder's room | no: pack the copies first |
| cut afresh when the nodes in use have much room | storm nodes with a calm scrap counted, and a moving storm moved 30 to 100% | no: count thin loads |
| cut afresh, and keep the seats as poured | the first storm moved 98 to 100%, not 53 to 56% | no: match shares to owners |

**A wrong guess: that planning itself was slow.** The leader reported 7 s of it, but a plan took 0.1 s of
a core. The figure is wall time on a saturated machine, and includes corrections that no iteration awaits.
Two thirds of the 0.1 s walked the density tree along blocks' faces; that now stops at small branches and
is remembered. A correction that could not win is no longer worked out.

**Still missed:** a storm in 1.1 times the time of the same observations spread evenly. Three pairs on 64
nodes (02d0da9) gave 1.27, 1.23 and 1.02, and the storm's second cycles 1.17, 1.16 and 1.00; the VM's host
was busy during the first two. The storm's small blocks trigger 80% of the observations again, against 18%.

The Cargo example that gave these figures has since been deleted. Commit 0f04562 has it.
