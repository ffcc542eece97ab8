# 10600. A test of an upgrade raced with the saving of the frontier

Status: current

Area: checks and costs

**How it showed.** `test_an_upgrade_with_a_lost_disk_goes_on_after_a_declaration` failed twice, both times under load. For 300 s a node waited for just the lost voter, and offered no code.
The first guess was a hang of the product, from a race at the start. The failure did not quote the node, which had given the reason all along.

**Cause.** To get its nodes, the test starts the folder of 0.2.0, which upgrades it and commits a few entries. It then put the folders of 0.2.0 back, and left `members/` as it was.
Nodes first save the frontier there half a second after they start, and an idle machine gets from the start to the kills sooner than that. Under load the frontier had been saved.
The folders were then old copies beside surviving evidence, and the node rightly said "no log that answers has it, so `stratus declare-lost` cannot help".
One second of delay before the kills gave that every time. A real upgrade cannot meet it, since 0.2.0 saves no frontier.

**Fix.** The test waits for the frontier, and requires the refusal. It then deletes `members/`, which gives the very folder that 0.2.0 left, and requires the declaration as before.
A wait for a node's advice now quotes that advice when it fails.

**The same kind.** A voter names the missing ones and gives no code only in three cases: no log that answers reaches the frontier, most voters are declared lost, or it repeats another node's words.
In every other test that waits for a code, a log that answers is in each majority that can have committed, or the node has a cluster folder with no `members/`.
