# 7003. A join claimed a block that had been abandoned meanwhile

Status: current

Area: copies and disks

**Who found it.** The simulator, with seed 1799554554867639 at d82600cd. 7741e765 has the same code.
Harm: a commit had one copy fewer than the ledger listed. Two others remained.

**Cause.** A joining node releases its abandoned records, frees its suspects, and then claims what is left. Freeing suspects can wait for the disk, here for over a second.
Blocks were abandoned in that time. The node claimed one, whose digest equalled that of the commit that was computed again, and released it as soon as it had joined.

**Fix.** It releases abandoned records again after that wait. Nothing waits between that and the claim.

**Tests.** `a_node_does_not_claim_a_block_that_is_abandoned_while_it_frees_a_wrong_base`, and the seed itself.
