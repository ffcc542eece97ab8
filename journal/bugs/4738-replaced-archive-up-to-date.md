# 4738. An idle cluster whose archive was taken goes on saying "up to date", and `archive_lost` stays 0

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

- **Harm:** other (false status; the alert `StratusArchiveLost` does not fire)
- **Promise:** P152 ("and says so"), P190, P82.
- **How it showed:** Cluster A runs, idle and archived. An operator rehearses a restore on B and forgets `--read-only`; B then deletes and prunes the simulation.
  65 s later A's `stratus archive status --wait` exits with 0: "up to date", `f` archived at 3. The archive has no file of `f`. `stratus_archive_lost` is 0.
  That is the check that one makes before discarding A's disks. A notices only when it next has something to write (the control). `verify` passes too while the files are there.
- **Cause:** crates/http/src/routes/archive.rs:126 takes `is_current` from the ledger alone. The owner is read only by `hold` (crates/archive/src/owner.rs), before a write.

**Fix.** The status reads the owner's record before it says that all is archived, and three nodes read it every 30 s.

**Test.** `test_an_idle_cluster_notices_that_its_archive_has_been_taken`.

**Cost.** Nine small requests every 30 s. The status waits up to 2 s for a store that is away.
