# 3721. The rescue's report marks nothing as lost, though no survivor holds the commit

Status: current

Area: tools for operators

- **Who found it:** An outside test of the core.
- **Class:** wrong answer (a rescue from a former voter's ledger, after the other survivors have restarted)
- **Promise:** P117
- **What a user sees:** The report says 's0: the newest commit is 0' with no LOST. After `--confirm` those simulations wait for ever: 'every holder of some blocks of iteration 0 is down'. The survivors had released that commit long ago. An untried lead of finds/archive.
- **Cause** (1fa55793): `crates/ledger/src/log/rescue.rs:109,159` take the ledger's holders for the truth. The survey (`crates/node/src/rescue.rs`) asks no survivor what it has, nor how new its records are.
- **Showed:** 2 of 2; the control passes
- **Fix:** The founder lists the records that its ledger needs, each survivor lists those on its disk, and the report compares them, with the digests and abandoned blocks that a join would check. Sending the lists to the founder instead could have exceeded the limit on a request, so the command compares them.
- **Test:** `test_the_report_follows_the_disks_and_not_the_ledgers_holders`
- **Cost:** The report waits up to a minute for restarted survivors to verify their tables.
