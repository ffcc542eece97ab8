# 11502. Outside tests of 0.3.0, and of the first fixes

Three tests ran against 0.3.0, and three against the fixes that followed. None was made by whoever had written the code. Each find was repeated on real processes, and passed without its trigger.
The finds that are fixed have files in [bugs](bugs/README.md). The others are in [the known issues](../docs/known-issues.md), or among [those with no test](../docs/untested-issues.md).

| part | finds | what held |
|---|---|---|
| the core | 5, none a loss or a wrong cell | 84,000 recorded requests under kills, pauses, wiped and tight disks, with forks 11 deep. They showed only bugs that were known |
| the operator's tools | 9, of which one lost data and one was a false all-clear | 14 interrupted rescues, 24 interrupted restores, and 14 upgrades with crashes |
| models and reading | 6, of which five were wrong answers | 280 random models, and 590 cases of extreme sums |
| the fixes to runs | 7, of which three were regressions | 7,000 commits with 300 moves of input, probes, forks and restores |
| the fixes to files and placing | 9, of which six were regressions | 35 made radar volumes, and the nearest cells of three meshes |
| the fixes to the service and the client | 9, of which three were regressions | forks in the middle of a cycle, and a folder of 0.3.0 after a return to a backup |

So about half of what a test of a new rule found was caused by that rule. The fixes of those finds have had no outside test in turn.

## The causes of the open finds

| find | cause | what would end it |
|---|---|---|
| `read(tag)` as the tag moves | `routes/commits.rs` resolves the tag, and takes the lease in a later entry | resolve it in the ledger, as `newest` is |
| a node keeps a twentieth of its share | only `learn_speeds` raises a speed, and it needs 3 s with an iteration open | add up the busy times of several runs |
| a restore with forks does not fit | `archive/load.rs` stores each batch again for each simulation | share a parcel among batches with one fingerprint, and add up the need first |
| an undelete fills the disks | each parcel is checked alone, and lack of room counts as passing | reserve the inputs at the start |
| `declare-lost` at new addresses | it asks only the URLs in the old log | have the nodes list the present URLs |
| a repeated restore with `--without` | the names are checked against the catalog that the restore has rewritten | check them only until it has finished |
| a state stays after its tag | a stretch counts as pruned although it kept files for a tag | return to it when the tag has gone |
| the service sends a fork the file that it lacks | it sends whatever its journal has and the simulation lacks | forget what the fork left out on purpose |
| equal files after an interrupted ingest | the stored one counts as an earlier file, although this call brings it too | record the call's equal files first |

## Tests that depend on their seeds

A first form of [11500](11500-a-copy-counts-once-it-is-whole.md) added a timer to every node, which gave every scenario another history. Four then failed, each on one or two of its six seeds, in cases that have no anchor to wait for.
The timer went, but these weaknesses remain:

- `nobody_waits_while_a_starved_machine_*` took 1.80 and 1.95 calm times, where under 1.8 is allowed.
- `a_machine_that_returns_empty_gets_its_share_*` gave a first share of 0.625, where under 0.6 is required.
- In `a_tag_whose_replay_differs_says_so` and its twin, the replay stopped rightly, but its message said that "node 0 and node 0" had computed different cells.

## The tests with users' defaults

The whole Python suite ran once without `STRATUS_TREAT_RUNS_AS_LARGE`, at a load of 150 to 280. Two tests needed several blocks.
In a third, the readings of a probe filled the disks, and the run did not go on after a machine was added. That did not recur in six runs, two of them with the defaults on 0.3.0.
An audit's archive fell behind for over 120 s, at 0.22 s for each small batch, on a disk that builds were also using.
The folders that stage no fault now keep the defaults. Those that do still divide small grids, until they have states that are large by themselves.
