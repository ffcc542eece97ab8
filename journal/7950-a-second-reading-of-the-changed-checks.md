# 7950. A second reading of the checks that changed after 7741e765

Status: current

Somebody who wrote none of the changes read the diff of every existing check, and asked whether it is as strict as before, or as strict as a promise that was amended on purpose.
All verdicts come from reading, but for the two runs that are named. No planted bug was run. Each still names a test that exists.

## Looser than before

| check | how | verdict |
|---|---|---|
| `test_a_script_goes_on_wherever_its_runs_were_ended` | It compared only the tags' commits, although just one of its three edits renames a tag | Made strict: the other two compare names again. It passed four runs, and was not run twenty times |
| The planted bug `hearsay-revives-a-lost-leader` | Its seed does not catch it ([7400](7400-the-frontier.md)), so no test is known to | Open. It needs a scenario |
| `test_cold_start.py` | Bad files after a cold start were set aside unaided. The test now tags `sound-state` first, and without that it requires an exit at the first bad file | The promise was narrowed, since the old guess published spoilt states ([7600](7600-one-sound-state.md)). The known exit at a second bad file has become a stated refusal, and was not removed |
| The consensus simulation's seeds | 46 of the 106 in `make test` rely on the quorum rules alone. In the rest a saved frontier could hide a fault of those | Accepted: both are needed, and `make soak` has thousands of each |
| Property tests | `make test` draws the same cases every time | Accepted. Only `make soak` finds new ones, such as the planner's open bug |

## As strict as an amended promise

| check | finding |
|---|---|
| The audit's 410 under a lease | Allowed only if all disks were full or failing between the first grant and the read. A node takes failing writes for a full disk. Two mutations show that a later fault, or one disk, excuses nothing |
| `check/leases.rs`, `broken_chains.rs` | A lost read is excused only for a lease that was checked when it ended: expired, for work, and for lack of room. A `Release` exempts all of its simulation's leases in that entry, which could hide little |
| `accounts.rs` | The leased bytes moved out of the reservation, and are added back. The bound on durable data is unchanged |
| `Quit::Stalled` | Allowed only while the node's own disk has an injected failure |
| The four `should_panic` scenarios of the voters | Each history now has to wait, and then to go on with every commit |
| The sole voter | It left the seeds and three scenarios, since it confirms nothing. A pair took its place where a disk fails |
| The rescue | The loss is an assumption. The test requires that the report names it, from the frontier and from the archive |
| A second `found` with no record | It still makes a second cluster, with another id. The test requires that, and that the first cluster keeps its commits |
| Scripts that run again | Each gives its first result, or a refusal that leaves the whole status as it was, and passes after the edit. Their batches now have ids, and `test_equal_tables.py` has those without |
| Old default ids, links, a CSV beside a Parquet file | The tests require a refusal that adds no batch |
| Labels and seats | `thirds_seat_all` asks for less only where two checks contradicted each other ([6505](bugs/6505-seeds-about-voters.md)). `seats.rs` compares with every set. Partly labelled clusters now lose a third in the seeds, which they never did |
| Radar tests with `unfold=False` | They test decoding and averaging. `test_radar_folds.py` tests the default in seven formats |
| Restores with `take_over=True` | The test in which every disk is lost still restores with the default |

## As strict as before

- `test_a_failure_that_can_be_tried_nowhere_waits_for_room` takes the room away after the start, and also requires that nothing is set aside meanwhile.
- The polling loops that became `eventually` keep their conditions. The one that had a limit keeps it.
- Two former known issues wait longer than the 30 s in which they showed their bugs. `test_a_model_runs_on_the_nodes_that_can_compile_it` was run on 7741e765, and fails after 300 s too.
  The archive's test beside a slow forecast requires that the forecast's iteration has not ended.

Every row that left the known issues has a test that requires its fix or its refusal, or is one of the three assumptions in the guarantees. The wait of racks of 2, 1 and 1 became a stated limit, with a test.

## Outside checks that were staged again

| case | test | verdict |
|---|---|---|
| A repeated rule after bookings | `test_a_booking_from_before_a_rule_is_no_new_input` | As strict: a refusal, and then the first commit |
| A late cycle with a bad file | `test_a_late_cycle_in_which_a_file_is_set_aside_is_shown_as_late` | As strict, with a token |
| Small racks after a power cut | `test_the_status_says_beforehand_whether_a_power_cut_may_need_a_declaration` | Both layouts, and the data too. `test_voters.py` has six machines with no labels |
| An index in a default id | `test_an_index_tells_the_files_of_two_cycles_apart_with_kinds_too` | As strict |
| Four histories of drains and lost disks | `test_nothing_is_lost_with_two_disks_or_a_rack` | As strict, and it also compares bits |
| An unlabelled third that is destroyed after four of nine machines stopped | The same test | It is back, unchanged. Its one failure in 40 runs is unexplained ([7400](7400-the-frontier.md)) |
| The founder's first image | `test_an_image_with_the_permission_to_found_and_an_empty_folder_make_no_cluster` | As strict |
| Another node at a silent machine's address | `test_another_machines_node_does_not_answer_for_one_that_is_off` | As strict, on three nodes |
