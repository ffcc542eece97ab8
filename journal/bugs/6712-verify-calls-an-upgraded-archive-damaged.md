# 6712. The first `verify` after an upgrade calls a sound archive damaged

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.
Harm: other (a false alarm, with exit status 1; it writes the copy). Promise: P155. Regression since 1fa55793: yes.

**How it showed.** In 3 of about 20 random upgrades that did not wait for the archive, with no fault of the store. `verify`, which the changelog asks for, said "the archive is damaged: .../copies/batches-....parquet.copy is missing".
The script stops the release between a batch's file and its manifest. Control: it finishes first.

**Cause.** The release had written the parts of the pending stretch, with one copy each. `Ledger::upgrade_to` (ledger/src/formats/mod.rs) leaves them done, so the new release writes only the manifest, and `verify` then expects two copies.

**Fix.** The upgrade has every part of a pending stretch written again.

**Test.** `an_upgrade_writes_the_parts_of_a_pending_stretch_again`.
