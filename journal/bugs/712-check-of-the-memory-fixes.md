# 712. A check of the memory fixes and of their tests

Status: current

Area: memory

The reviewer wrote none of the fixes 690 to 707.

## Each bug's test fails without its fix

The Python tests, in `tests/cluster/test_memory.py`, were run against the nodes and the client of 0.2.0. The nodes have 256 MiB unless the table says otherwise.

| bug | entry | test | without the fix |
|---|---|---|---|
| an ensemble with a lookup table | 695 | `an_ensemble_with_a_lookup_table_runs_a_few_members_at_a_time` | 686 MiB |
| reading one level | 692 | `reads_of_one_level_decode_a_few_blocks_at_a_time` | 319 MiB |
| resuming a run | 691 | `a_run_that_resumes_between_anchors_decodes_a_few_chains_at_a_time` | 563 MiB |
| admitted observations | 696 | `rows_that_one_node_would_have_to_hold_pause_their_run` | 399 MiB, and no pause |
| a node's share | 697 | `a_small_node_gets_a_share_that_fits_its_memory` | 237 and 262 MiB of 128 |
| the same, after a takeover | 697 | `a_run_that_does_not_fit_after_a_takeover_pauses_until_the_node_is_back` | no pause in 70 s |
| paused steps | 693 | `the_paused_small_steps_of_one_user_stay_within_the_pool_and_delay_no_other_user`, in Rust | fails with the limits on exempt steps taken out |
| shards' totals | 698 | `a_block_with_large_totals_gets_only_the_shards_that_fit` | 1,032 MiB |
| wide halos | 699 | `halos_that_do_not_fit_pause_their_run` | no pause. The test ends before it shows a peak |
| compressed batches | 694 | `a_small_file_of_many_rows_is_refused_before_its_rows_are_in_memory` | 554 MiB |
| the test that failed now and then | 690 | `a_large_workspace_is_freed_when_its_step_ends` | the workspace stays |

## Attacks on real processes

A peak here is the kernel's `VmHWM`, which includes the program's code. A node of 256 MiB releases free pages from 216 MiB on, so most peaks are near that.

| fix | attack | result |
|---|---|---|
| 701 | three runs that do not fit together, ten batches a second, and a node that is killed and started again | no restart in 38 s, and each run committed; 224 MiB |
| 702 | 48 cones at three nodes, with four cohorts, beside an endless run and a paused holder; the same with an ordered model | all right within 11 s; 221 MiB |
| 702 | two of six disks emptied between anchors, beside cones | the run went on; 218 MiB |
| 705 | reaches of 40 to 60 on five nodes, with periodic axes and cells that do not compress | 219 MiB; the widest was paused |
| 705 | nodes of 128 MiB as the only second holders; the loss of one of two large nodes | 102 MiB, and the run went on |
| 706 | large lists in twelve places, four threads and a killed node; one segment for each transition | 233 MiB; only steps larger than the pool failed |
| 707 | a paused caller; a forwarder that is paused now and then | a stall, and 144 MiB of 128: [710](710-a-forwarder-reserves-first.md) |
| 707 | large batches | 309 MiB of 128: [711](711-large-batches-on-small-nodes.md) |

The attacks on the fixes 708, 710, 711, 713 and 714 are in [980](980-a-second-check-of-the-memory-fixes.md).

## The allowance of a tenth

The fixture of `test_memory.py` allowed 1.1 times `--memory` in 0.2.0 too, and counts no code. The audit of 0.2.0 did not check memory at all, so its `MEMORY_TOLERANCE`
is new, and loosened nothing. No document allows the tenth, or a burst. The tests of 706 to 711 allow nothing beyond `--memory`, except one that uses only the fixture.

## Runs

These used a build with 708 to 713, but without [714](714-an-unjudged-iteration.md). The nine original reproductions pass.

The outside recorder ran its memory profile on fresh seeds, with nodes of 128 MiB. Three ran at once on three cores, beside builds and other tests, so each saw few faults.

| nodes | seed | faults | P59 and P60 | peak | other broken promises |
|---|---|---|---|---|---|
| 3 | 1469238 | 3 | kept | 106 MiB | none |
| 3 | 3271439 | 2 | kept | 115 MiB | none |
| 3 | 7128965 | 2 | kept | 107 MiB | P32 P51 |
| 3 | 9275187 | 1 | kept | 105 MiB | none |
| 3 | 9731813 | 3 | kept | 104 MiB | none |
| 5 | 2118730 | 2 | kept | 108 MiB | none |
| 5 | 4976859 | 2 | kept | 105 MiB | none |
| 5 | 5277500 | 3 | kept | 104 MiB | none |
| 5 | 8043678 | 2 | kept | 105 MiB | none |
| 5 | 9144143 | 3 | kept | 111 MiB | none |

With seed 7128965 a drain took 136 s, and 120 s are allowed (P51). The node then stopped with status 0 after the recorder had given up on it (P32). [716](716-a-drain-waited-for-other-work.md) has the likely cause.

The main job was measured before 708 to 714, and not again. Eight nodes of 475 MB at the real load peaked at 436 MB ([705](705-paused-though-it-fits.md)).
The stand-in on 1,000 nodes with `--memory 128MiB` peaked at 96 MB, on 570cfa8e.
