# 735. What the log still missed

Status: current

Area: security and limits

| how it showed | cause | fix | test |
|---|---|---|---|
| while stderr was blocked, a user filled the queue with refusals, and her deletion left no line | a full queue dropped any line | a change's lines are always queued. At 8 MiB ordinary users' changes get 503, and at 12 MiB all | `test_a_change_is_logged_or_refused_however_far_the_log_is_behind` |
| by reading: lines were lost while the log's disk was full | a failed write was not repeated | it is repeated while there is no room | `a_line_is_written_whole_once_a_full_disk_has_room` |
| `DELETE /v1/simulations/~000…07` was logged without its last digits | a path is cut to 1,024 characters | a change with a longer path is refused | `test_a_change_cannot_hide_its_simulation_beyond_the_logged_part_of_its_path` |
| a wrong token left no line if it came from the Python client, or if its client hung up at once | `/v1/proof` logged nothing, and the refusal comes after 250 ms | both are logged, within the 20 lines a second | `test_a_wrong_token_is_logged_though_it_is_never_sent_or_its_client_hangs_up` |
| a revoked administrator's declaration of lost voters was still examined, if its body was held back | it does not go through the ledger, which checks the token | the route checks the token again, and outlives a hang-up | `test_a_declaration_of_lost_voters_that_is_held_back_is_refused_for_its_token` |

**Cost.** A node whose log stays blocked for some ten thousand changes takes no more. Lines that are still queued are lost if the node is killed.
