# 3321. Copies outlived the right to read

Status: current

Area: the archive

- **Found by.** Outside tests of the archive and of operations.
- **How it showed.** A reader who was removed during a recall, or after `set_aside`, kept the copy. An administrator's copy could be read with the same user's read token. A user could also run a copy.
- **Cause.** The right was checked when the request arrived, and a copy was then an ordinary simulation of its user.
- **Fix.** The ledger checks it when it makes a copy, and after each change of readers, delete and revocation. A token sees a copy only if it may read the original. A copy cannot be changed.
- **Test.** `tests/archive/test_copies.py`.
