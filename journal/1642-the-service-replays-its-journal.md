# 1642. The cycling service replays its journal

Status: current, but 1841 divides large files

**Problem.** [The first service](326-the-cycling-service.md) kept only its newest cycle, and trusted the cluster for the rest. After a restore it repeated lost cycles without their files, took a commit
in mid-cycle for a cycle's end, and could not replace the exports of the lost history.

**Decision.** A journal in SQLite has every cycle, and each batch's id, first iteration and sequence. At a start, and after any error, the service sends what the simulation lacks, in the old order, and runs
the closed cycles. The same inputs give the same bits, so a published analysis stays true. A kill, a restart of the cluster, a rescue and a restore take one path.

| option | why not |
|---|---|
| publish only what is archived | An outage of the archive would stop the forecast |
| keep the journal in the cluster | It would be lost with the commits that it is meant to repair |
| keep a private copy of each file | It doubles the writes, and `taken/` has them |

**One file is one batch.** Dividing files as `ingest` does would let a bad row, a full disk or a cut-off leave half of a file in a cycle, and an acknowledged batch cannot be withdrawn. Holding the cycle for the rest can
deadlock, since cycles free the disks. So a file that is too large is rejected at once, with the reason.

**Half-written files.** Parquet, compressed CSV and radar volumes show when they are cut short, so such a file waits for its writer. Plain CSV does not. A test for open writers works only on one machine, so plain CSV needs the
operator's word that files are renamed into place. Each file is read in a forked process, because the readers are C libraries.

**What the tests found.** The first export and the first outside forecast made two threads import Dask at once, which fails. The service now does one write before it starts a thread.
