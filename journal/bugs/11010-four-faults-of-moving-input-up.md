# 11010. Four faults of moving input up

Status: current

Area: forks and failed models

**Found by** an outside test of the change in [11001](../11001-one-way-to-take-iterations-back.md), on real processes. None was released.

| how it showed | cause | fix |
|---|---|---|
| After a cancel, every `run` was refused for lack of memory. | Two sets of batches had been admitted for different iterations, and moved into one. We had noted that cost, and wrongly expected only a pause. | Input moves to the first iteration at which every later one fits. |
| After an upgrade, a batch for an idle simulation was never archived. | 0.3.0 had cancelled it and left iterations started, so new input counted as movable until the next run. | The upgrade takes those iterations back. Input that can move no further is fixed at once. |
| After an upgrade, `set_aside` left the failed iteration started. | Booked input of 0.3.0 cannot be told from other input, so it held `started` up too. | The input of a simulation that had failed holds nothing up, as in 0.3.0. |
| `run(stop=rule)` gave too late a commit after another client's cancel. | A handle noted a move only in its own `cancel`. | It looks its last input up before it begins a rule. |

**Tests.** `batches_move_up_only_as_far_as_they_fit_in_memory`, `new_input_follows_that_of_format_11_which_cannot_move`, `an_iteration_that_failed_in_format_11_takes_a_corrected_batch` and
`test_a_rule_after_a_cancel_begins_with_the_batch_that_has_moved_up`. The same test found three lesser faults, which are among the known issues.
