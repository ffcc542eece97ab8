# 3406. Part of a file counted

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** An analysis had some parts of a large file, or parts of two versions, if room ran out, the name was long, or the service was killed.

**Cause.** Parts were acknowledged one by one.

**Fix.** They collect in a draft in the ledger, and one entry acknowledges all.

**Tests.** `tests/service/test_parts.py`, `test_a_file_whose_parts_do_not_all_fit_waits_whole_and_holds_no_room`.

**Cost.** A file that can never fit whole waits for ever.
