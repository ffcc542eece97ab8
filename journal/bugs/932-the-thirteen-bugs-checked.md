# 932. The thirteen security bugs, checked by someone who did not fix them

Status: current

Area: security and limits

Each test below passes, and was seen to fail without its fix: on 0.2.0, or with the fix taken out of the code.

| bug | journal | test | failed |
|---|---|---|---|
| a revoked token makes changes | [729](729-tokens-are-checked-on-apply.md) | `test_a_body_that_is_held_back_until_the_revocation_has_no_effect` | on 0.2.0 |
| the token goes to a stranger | [783](783-a-node-proves-itself.md) | `test_whoever_has_a_stopped_nodes_port_gets_no_token` | on 0.2.0 |
| connections hold buffers | [722](722-buffers-of-connections.md) | `test_a_connection_with_no_token_keeps_only_a_small_buffer` | on 0.2.0 |
| JSON exhausts memory | [723](723-parsed-json-is-charged.md) | `test_json_bodies_are_charged_for_their_parsed_size` | on 0.2.0 |
| ledgers fill outside the quota | [730](730-what-quotas-left-out.md) | `test_a_refusal_that_the_ledger_keeps_is_short`; `the_batch_ids_that_forks_copy_are_counted` | on 0.2.0; taken out |
| a module with no loop | [721](721-safepoints-without-loops.md) | `every_call_of_the_host_is_a_safepoint` | taken out |
| a slow aggregate | [720](720-safepoints-in-the-aggregate.md) | `the_aggregate_of_one_large_plane_reaches_many_safepoints` | taken out |
| readable files | [725](725-private-files.md) | `test_a_nodes_files_are_private_even_if_they_were_not_before` | on 0.2.0 |
| changes with no log line | [724](724-every-change-is-logged.md) | `test_a_change_is_logged_with_its_outcome_though_its_client_hangs_up` | on 0.2.0 |
| forks in progress | [730](730-what-quotas-left-out.md) | `forks_that_wait_for_copies_are_charged_to_their_maker_until_they_end` | taken out |
| a waiting read | [726](726-a-waiting-read-holds-nothing.md) | `a_read_that_waits_for_a_replay_keeps_no_other_read_waiting` | taken out |
| a reader's cones | [727](727-priority-of-recomputing.md) | `a_readers_cones_do_not_outrank_other_users` | taken out |
| refused reads | [728](728-the-rate-beside-a-forecast.md) | `test_reads_that_are_refused_use_none_of_the_rate_beside_a_forecast` | on 0.2.0 |

Two more tests look at every node, and fail on 0.2.0: `test_batch_ids_and_expired_commits_cannot_take_a_user_past_the_limit` and
`test_forks_that_fail_with_long_source_lines_leave_every_node_small`. In the cases that first showed those two bugs, the user now ends at 99.2% of her
quota, not 135%, and the nodes grow by 12, 9 and 18 MB, not 167 and 263.

`make fuzz` has 13 tests. With 60 s for each it found nothing.

## Five suspicions that came from reading

| suspicion | staged by | failed |
|---|---|---|
| a reader's lease lowers a replay for a tag | `a_readers_lease_does_not_lower_the_priority_of_a_replay_for_a_tag` | taken out |
| a reader who releases a lease gets the forecast's priority | `a_replay_has_the_forecasts_priority_only_for_an_exempt_reader`, and a reader who released his leases all through a read on real nodes | held |
| pacing counts compressed bytes | `test_a_compressed_batch_pays_for_its_rows_beside_a_forecast` | on 0.2.0 |
| `disk_bytes` omits source lines and pages | `a_user_is_charged_all_the_disk_that_tags_and_source_lines_reserve` | taken out |
| a waiting replay keeps anchors | `a_reader_of_many_old_commits_cannot_fill_the_disks_with_the_forecasts_anchors` | taken out |

## SECURITY.md beside that of 0.2.0

Sentences that have not changed were read, and only those about responses, quotas and models were attacked again. "Uploads and responses each have a share" was false of the status
([929](929-views-of-the-cluster.md)), and "each user has quotas" of a run's records ([925](925-records-are-reserved-before-their-commits.md)).

| what changed | judgment |
|---|---|
| `/v1/proof` was listed as open to anyone | That said less than is true. It answers 401 without 64 bits of a valid token's hash, which `test_a_proof_needs_the_key_of_a_valid_token` now checks. A stranger can overhear those bits, and learns a node's address and its folder's inode, but nothing of any simulation. The row and P72 say so, and exempt only what 0.2.0 did |
| `/v1/proof` was missing from the routes that work with no leader | Added. A node that is cut off still proves itself to a revoked token |
| a `read` token sees whether a forecast is stalled | It is one thing more than 0.2.0 listed. The documented alert cannot work without it, and it has no name or iteration ([734](734-a-stalled-forecast-has-no-name.md)) |
| a change that was sent before a revocation may be refused | Stronger |
| the log, private files, charged JSON | New, and stronger |
| a proof on each connection, and logins | New. Two exceptions were missing: a proxy that closes each connection, and other users of a tunnel |
