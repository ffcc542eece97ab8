# 700. What faults under load found on nodes of 128 MiB

Status: current

Area: memory

After [admission by the busiest node](696-admit-by-the-busiest-node.md), 17 simulations ran on nodes of 128 MiB, on busy cores, while nodes failed.
Nodes still reached 208 MiB, and later 175 MiB. A node now logs each new peak above `--memory` with its uses, which showed the last cause.

| cause | fix |
|---|---|
| Runs that each fitted alone kept their open iterations when a takeover gave them to fewer nodes. Only a higher priority restarted a run | the leader restarts runs from the back of the queue until the rest fit (`Admission::shed`) |
| The process took 65 to 85 MiB, and the headroom is 32 MiB | runs share at most `--memory` less 80 MiB. The measured size now includes the program's code |
| A holder read up to 32 whole chains at once for a cone, with no reservation | they go through [the queue for loads](691-a-queue-for-loads.md). A cone is decoded among the steps, so no other load waits for its memory. The cone's edges are reserved as they arrive |

Five more were found by reading, and by running an ordered model beside a large run.

| cause | fix |
|---|---|
| The only large step on a node could grow to the whole pool, beside other runs. An ordered model's lists are not known in advance | such a step is postponed, and the leader gives its run all the memory in its turns, for 50 iterations. Beside no other run it goes on, so it cannot wait for ever |
| Queued steps kept the earlier states that they would be coded against, after the cache had evicted them: over 100 MiB of 256 | a step that has not started takes its earlier states again whenever the cache has had to shrink |
| An ordered step sorted its lists into memory that it had not reserved | it reserves that first |
| A slow disk could queue the copies of every open iteration | with a full pool, a copy waits until its predecessor is flushed |
| A runner kept flushed records in memory for a second holder that did not ask | they are dropped when the pool is overcommitted |

**The main job.** At the sizing guide's figures, the first estimate was 86% of `--memory` on 16 nodes and 88% on 400, where the limit is 87.5%. It counted the
responses with rows beside the new state, which is made after they are freed. `the_main_job_fits_in_the_memory_that_the_guide_gives` now requires 5% to spare.

**Tests.** `a_takeover_restarts_a_run_whose_open_iterations_no_longer_fit`, `a_step_that_outgrows_what_other_runs_leave_asks_to_run_alone`,
and `test_a_step_whose_lists_do_not_fit_beside_another_run_gets_a_turn_alone`, which reached 310 MiB of 256 without the fixes.
The chains of cones have no test of their own.

**Cost.** Nodes below 320 MiB admit fewer runs at once. A cone whose edges pass an eighth of `--memory` gives way to a replay. A full node may code a block against fewer earlier states. Nodes can report one more kind of result.
