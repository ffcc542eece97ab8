# 3750. `stratus rescue` refuses, and says that nothing need be lost, when three of four voters are gone

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** other promise (a false refusal, with a false reason).
- **Promise:** P116 (it refuses if half of the *voters* have their logs); the steps under "Rescue" in operations.md.
- **Takes:** one of five machines is off for 10 s and gives up its vote. Three of the four voters are destroyed. The operator starts the fifth, as step 2 says.
- **What a user sees:** "2 voters have their logs, so the cluster may go on with no loss", while `/v1/health` says "1 of 4 voters answer". The advised `declare-lost` reports success, and the cluster then is "refusing to go on". Only after that does `stratus rescue` work. With the fifth machine left off (`--control`), it works at once, and gives up that machine's data.
- **Cause:** `python/stratus/cli/rescue.py:121,125` counts every node that has any log, and compares that with the voters of the newest log. A former voter's old log counts (`has_log`, `crates/node/src/rescue.rs:103`).
- **Showed:** 3 of 3; the control passed.
- **Fix:** Only the logs of nodes that the newest log names as voters count. A rescue's founder is alone if its log names no second voter, whoever else has a log.
- **Test:** `test_only_the_logs_of_voters_count_against_a_rescue`
