# 3728. A rescue that is begun again marks as LOST what the survivors hold

Status: current

Area: tools for operators

- **Who found it:** An outside test of the core.
- **Class:** wrong answer (an interrupted rescue)
- **Promise:** P117, P118
- **What a user sees:** The command is interrupted, the founder leads alone for over 10 s and restarts. The new report says 'no commit is whole, so it is LOST' and names five lost batches. Everything is there, and runs with the right bits after `--confirm`. On that word the guide sends the operator to the archive, or to start afresh.
- **Cause** (1fa55793): While `awaits_survivors`, the founder marks the other survivors down, which voids their holdings (`crates/ledger/src/members/member.rs`, `set_health`); `crates/ledger/src/log/rescue.rs:159` trusts the ledger's holders. The other side of core-rescue-report-trusts-an-old-ledger.
- **Showed:** once in a record, and 2 of 2 by the script; the control passes
- **Fix:** The founder lists the records that its ledger needs, each survivor lists those on its disk, and the report compares them, with the digests and abandoned blocks that a join would check. Sending the lists to the founder instead could have exceeded the limit on a request, so the command compares them.
- **Test:** `test_the_report_follows_the_disks_and_not_the_ledgers_holders`
- **Cost:** The report waits up to a minute for restarted survivors to verify their tables.
