# 938. Fixes 925 to 931 and their tests, checked by someone who did not write them

Status: current

Area: security and limits

## Attacks, on real processes

| fix | sequence | outcome |
|---|---|---|
| 925 | another user fills the pool beside a long run | broke: [934](934-a-full-pool-cancelled-other-users-runs.md) |
| 925 | short runs of many forks, over a fallen limit | broke: [935](935-unsealed-records-beyond-a-fallen-limit.md) |
| 925 | nodes join, and the plan has more blocks | broke, and is open: [936](936-two-gaps-of-the-disk-quota.md) |
| 925 | a creation and a fork with one byte too little; 175 runs of 7 iterations, through real seals, until one is refused | held: both refused; at most 99.6% of the limit |
| 926 | 150 requests through a proxy that closes each connection | held: none failed |
| 926, 928 | another account takes that proxy's port, closes its listener after each accept, and opens and closes other sockets to disturb `/proc/net/tcp` | held: 538 connections, no token |
| 927 | a relay takes a drained node's port after the page was loaded | broke: [933](933-a-relay-after-the-page-was-loaded.md) |
| 929 | 13,378 requests for the status in 12 s beside 100 forks, each of which hangs up after 3 ms | held: no node grew, and another user waited 17 ms at most |
| 929 | one user asks for 40 statuses at once, with no leader | all answered, the last after 30 s, which is the stated cost |
| 930 | a reader reads a whole old commit, alone and after an administrator has asked for it and hung up | held alone: another run made 32 iterations a second. The replay that the administrator had asked for kept its priority to its end (5 a second, for 2 s), and the next had none (78) |
| 931 | forks with and without a model; the creation repeated at another node | held: each kernel counts 2.6 MB, and the repeat resumes |

## Changed tests

| test | verdict |
|---|---|
| the two `an_endless_run_stops_*`, replaced by four | Stricter on the limit: they make each commit, check after each, and require progress. One expectation is gone on purpose: a user exactly at the limit could run on, which was the bug. The test of tags no longer runs to the limit, but `the_records_of_a_run_never_pass_the_quota` does. They size a segment by the ledger's own formula, so only `test_quotas.py` checks real seals |
| `a_replay_has_the_forecasts_priority_only_for_an_exempt_reader` | As strict. It still compares exactly, in all four cases. The old value contradicted the operations guide of 0.2.0 |
| `test_batch_ids_and_expired_commits_cannot_take_a_user_past_the_limit` | Stricter: 100% for 110% |
| `test_runs_retention_tags_and_batches_count_against_the_disk` | As strict. Its disk limit and assertions are the same, and each refusal must name `disk_bytes`. More `ledger_bytes` only keep the other limit from refusing first, and another test checks that one. The cause is a real cost of [gauges](941-nodes-probe-small-values.md): a model with them can retain fewer commits |
| the simulator's list of modules | As strict. An unknown module still panics |
