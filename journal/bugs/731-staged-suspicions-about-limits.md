# 731. More that a user could hold outside the limits

Status: current

Area: security and limits

| how it showed | cause | fix | test |
|---|---|---|---|
| 100 forks that failed at once made two nodes grow by 167 and 263 MB | each kept a kernel with 1 MB of source lines, and failures that quoted them | a failed simulation's kernel is dropped, its source lines are reserved, and a failure is cut to 8,192 characters | `test_forks_that_fail_with_long_source_lines_leave_every_node_small` |
| in the simulator, a reader of 148 old commits made a run with a retention of 100 keep 44 anchors | a reader who waits for a replay keeps every later anchor, and no quota counts them | once expired anchors take a 16th of the disks, ordinary readers' waits for commits that are over 50 iterations past the retention end with 410 | `a_reader_of_many_old_commits_cannot_fill_the_disks_with_the_forecasts_anchors` |
| by reading: a fork and a deletion cleared the charge for a batch table | only a simulation's own segments were counted | a deleted simulation's segments are charged to a fork that keeps them | `a_fork_is_charged_for_the_batch_tables_of_its_deleted_ancestors` |
| by reading: a module's 32 MiB of arrays were in no account | they are in pages that are mapped from the start | `mincore` measures them at each interruption, and after each step | `the_arrays_that_a_module_makes_are_counted` |
| a tag of a commit whose replay differed gave no answer | it waited for copies that could not come | it answers 503 at once, with the failure. The tag is logged, so the answer cannot be a final refusal | `a_tag_whose_replay_differs_says_so` |

**Cost.** One system call for each step in the sandbox, which was not timed. A read of a failed simulation's old commit may compile its model again.
The anchors that a waiting tag or fork keeps are still not counted.
