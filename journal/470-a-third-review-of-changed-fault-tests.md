# 470. A third review of changed fault tests, and two tests that failed now and then

Status: current

Somebody who wrote none of them read the changes to fault tests, checkers, injectors and planted bugs since 9c3e70b,
and df08faa and e5df389. [312](312-review-of-changed-fault-tests.md) and [315](315-last-audit-and-review.md) are the earlier reviews.
A row that names no run was judged by reading.

## Weaker than before

| change | finding | outcome |
|---|---|---|
| `costs_correct_a_plan` counted only the plans before the first change of speed | with quick steps a change of speed comes first, so nothing was counted | **restored**: every plan counts. At 1 ns a cell the planner keeps its plan even without the rule, so three seeds at 15 ns were added. Without the rule, two of them make plans |
| `check/replies.rs` took a field's bytes from `Schema::span` | an error there would be on both sides | **restored**: the checker groups a vector's members itself |
| a cross-check disagreement was a warning for all of `np.linalg` | only `eigh` has answers that are not unique | **restored** for `solve`, `inv` and `cholesky`, with a test. The price is that a very ill-conditioned `solve` needs `cross_check=False` |
| 7723023: a late wrong step's machine also loses its outgoing links, if a later iteration is open | the fault is narrower. The case that it omits is real: such a block can be a halo of the next iteration | **accepted**, because [332](332-a-block-counts-only-if-it-was-compared.md) trusts those inputs, and the machine could as well have won the commit. But `docs/guarantees.md` promised more, and now states the exception. Closing it would take the digest of every input in each receipt |
| `stratus.reference` computes stencils by formula | a cluster test no longer checks the formula. It still checks blocks, halos and faults, since the reference has none | accepted. The kernel's tests and the random models compare the formula with the sandbox, and the cross-check with Python |
| 3a88715: an oversized step is refused at creation | the refusal is earlier, and is required | accepted. A step that outgrows a node while it runs now has only a unit test |
| 26fe344: an experiment's call may get `CapacityError` | only while all disks are filled, where that answer is documented | accepted |
| `test_assignments_survive_splits_kills_and_replays` waits for a restarted node | the first version killed a second voter of three before the first had caught up, and then waited for progress, which is not promised | accepted: the test was wrong. The simulators overlap such faults |
| 1,000 scripts, not 400, to draw every template | it checks the generator, which has more templates | accepted |

With the narrower fault, the four planted bugs `late-block-is-claimed`, `unverified-block-counts`, `unverified-block-is-served` and
`unverified-commit-is-built-upon` each fail a scenario of `wrong_bits::`. The first also fails random seed 330000, which passes without it.
The second was not found in a minute of random seeds, and its full command of 2,000 seeds was not run.

## As strict, or stricter

| change | verdict | why |
|---|---|---|
| d5a971e: failing reads stop the node | as strict | the real node now does so. One excuse for a lost copy is gone |
| the relay scenario tries six phases for each seed | stricter | it tried one |
| `forgetful` drops the last row | as strict | the first row is now invalid, so dropping it changed nothing |
| the scan's delay ([328](328-what-slowed-an-old-clusters-restart.md)) | unchanged | the system changed, and the ageing test did not |
| the consensus simulation's operator | stricter | old disk copies survive a declaration, every declaration is repeated, mistaken ones are sent, and votes are counted by machine |
| the simulator's model of voter changes | stricter | it adds a check. It copies the real rule, so it tests the leader's choice and not `crates/consensus` |
| 22528c0: the audit's Python client omits three fields | as strict | only at their defaults, so any other value still differs |
| the disk quota test | stricter | a range is an equality again, and every refusal is kept |
| `check/{log,reference,history,forks,disks}.rs` | stricter | they compute lifetimes themselves, and check bookings, assignments, dropped rows and probes. An unbooked batch is checked as before |
| NaN equals NaN in the random models | as strict | fields may now be missing. NaN on one side only still differs |
| `check/changes.rs` lets a stop rule lower the goal | as strict | only at a commit that meets the rule, whose statistic is compared with the reference |
| `check/replies.rs` allows `Conflict` for `RunWithStop` and `ReadSeries` | as strict for older requests | for these two it accepts any conflict. Scenarios require that each can succeed |
| the scenario of a rule that comes during a run, and its planted bug | replaced | such a rule is now refused, and the scenario requires that the run reaches its goal |
| the scenario, mark and planted bug of backup steps | deleted | with the feature |
| `a_block_that_moves_within_a_cycle` adds three nodes | as strict | its assertion is unchanged. A lone node gets work in five seeds of six. In the sixth, 16 blocks of 36 cells lie on four nodes, and a split costs more than a block's cells, so the planner is right |
| the audit: 120 s for progress, and 507 only for batches and pieces | stricter | it closes the open row of 315 |
| df08faa, e5df389, rescues and archives in the simulator | stricter | they only add |

## Two tests that failed now and then

**No block was split** (`test_a_fold_equals_the_reference_through_splits_and_kills[ordered]`). The system was wrong, and the test is unchanged.
The planner priced an ordered transition at 0.5 ns, like a summed one, though it takes 17 ([146](146-ordering-transitions.md)). So it saw little gain in
splitting the crowd, and usually did so only for the third batch, by a small margin. In the second crowded cycle one node had 1 ms of steps
and another about 100. With the right price, the first crowd splits blocks in all eight runs, and in that second cycle every node has 80 to 120 ms.

Measurements did not correct the price, because costs counted only after four iterations with the same observations, and were dropped
when the observations changed. [493](493-short-cycles-learn-from-the-last-commit.md) lets short cycles learn what their observations cost.

**Only one of three crashes was attributed** (`test_a_simulation_that_keeps_crashing_nodes_fails_until_it_is_cleared`). The test was wrong. It signalled
any runnable step thread, but such a thread may still be waiting for a core, before its job. That crash is rightly attributed to no simulation.
With the step threads on a core that two other programs kept busy, 13 runs of 13 recorded only one or two crashes. The test now waits until each thread has
computed for 0.1 s, and stops all three nodes while it signals them. Three runs of three then recorded all three. Its assertions are unchanged.
