# 3718. A rescue whose founder dies while it recruits the second voter is refused from then on

Status: current

Area: tools for operators

- **Who found it:** An outside test of the core.
- **Class:** crash or hang (one kill in a short window of a rescue)
- **Promise:** P118
- **What a user sees:** No leader, and `stratus rescue` says '2 voters have their logs, so the cluster may go on with no loss'. `declare-lost` is not offered. The founder advises `stratus found` 'only if the cluster has never had a second voter', which an operator must take to be false.
- **Cause** (1fa55793): `python/stratus/cli/rescue.py:121-123`: `is_alone` needs `logs == 1`, but `has_log` (`crates/node/src/rescue.rs`, `survey`) is also true for a recruit that is not yet a voter. Same cause as core-rescue-refused-for-an-old-log.
- **Showed:** found by the recorder (1 of 3 interrupted rescues), then by the script; the control passes
- **Fix:** Only the logs of nodes that the newest log names as voters count. A rescue's founder is alone if its log names no second voter, whoever else has a log.
- **Test:** `test_only_the_logs_of_voters_count_against_a_rescue`
