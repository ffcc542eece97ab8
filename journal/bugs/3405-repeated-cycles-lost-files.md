# 3405. Repeated cycles lost files

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** A restore lost a file that came as a relative link, lay in a partition, was cleared from `taken/` before it was archived, was emptied by a power cut, or met an error of the file server. On smaller nodes it was tried for ever. Cuts also took the journal, reasons and superseded analyses.

**Cause.** A repeat sent whatever had the name, by a second path, and nothing was flushed.

**Fix.** The journal has the hash and the options. One sender serves both times. The service keeps a copy until the archive has the batch. Only a file that is absent or changed is given up.

**Tests.** `tests/service/test_repeats.py`, `test_random.py`, and `test_a_service_that_waits_through_a_restore_repeats_the_lost_cycles`.

**Cost.** Each file is copied, hashed and flushed before it is sent.
