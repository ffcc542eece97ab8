# 3328. A revoked token took the archive

Status: current

Area: the archive

- **Found by.** A test of tokens that are revoked during a restore.
- **How it showed.** A token that was revoked while its restore read the catalog still took the archive from its cluster.
- **Cause.** The token was checked when the request began, and a claim makes no entry of the log.
- **Fix.** It is checked again just before each claim.
- **Test.** `tests/archive/test_revocations.py`.
