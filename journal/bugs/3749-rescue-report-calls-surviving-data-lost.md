# 3749. The rescue's report calls a simulation, its batches and its model LOST, though a survivor holds them all

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** wrong answer. An operator who believes it deletes the simulation, or restores an older archive instead, as step 3 advises.
- **Promise:** P117 (it "marks `LOST` what no survivor holds").
- **Takes:** a survivor that had been `down` (off for over 10 s) before the others were lost. Step 2 of the manual tells the operator to start just such nodes.
- **What a user sees:** "no commit is whole, so it is LOST", "LOST: batches with no surviving holder: one", "LOST: its compiled model". After `--confirm`, commit 5 has all its bits and the run goes on.
- **Cause:** the report counts only the holders that the ledger lists (`crates/ledger/src/log/rescue.rs:159-186`, `crates/node/src/rescue.rs:127-134`). A node is struck from those lists when it is marked down (`crates/ledger/src/members/member.rs:416-417`), and offers its disk again only when it joins, after the rescue. The survey does not ask the survivors what they hold.
- **Also, from reading:** the second report of an interrupted rescue has the same fault, if the founder has led for 10 s and marked the others down. The opposite error follows too: a listed holder whose disk is old counts as having the data.
- **Showed:** 2 of 2; the control passed.
- **Fix:** The founder lists the records that its ledger needs, each survivor lists those on its disk, and the report compares them, with the digests and abandoned blocks that a join would check. Sending the lists to the founder instead could have exceeded the limit on a request, so the command compares them.
- **Test:** `test_the_report_follows_the_disks_and_not_the_ledgers_holders`
- **Cost:** The report waits up to a minute for restarted survivors to verify their tables.
