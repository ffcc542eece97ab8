# 3719. A former voter's log makes `stratus rescue` refuse, and say that nothing need be lost

Status: current

Area: tools for operators

- **Who found it:** An outside test of the core.
- **Class:** other promise (a rescue, after step 2 of its guide)
- **Promise:** P116, P118
- **What a user sees:** One of five machines is off and has lost its vote. Three of the four voters are destroyed. The operator starts the machine that was off, as the guide says. The rescue is refused: '2 voters have their logs, so the cluster may go on with no loss'. That is false. `declare-lost` of the three is accepted and gives no leader. Only after that futile declaration is the rescue allowed.
- **Cause** (1fa55793): `python/stratus/cli/rescue.py:121,125` counts every node that has any log against the newest log's voters.
- **Showed:** 3 of 3; the control passes
- **Fix:** Only the logs of nodes that the newest log names as voters count. A rescue's founder is alone if its log names no second voter, whoever else has a log.
- **Test:** `test_only_the_logs_of_voters_count_against_a_rescue`
