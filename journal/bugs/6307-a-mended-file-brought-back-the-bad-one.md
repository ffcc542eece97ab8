# 6307. A mended file of the same name brought back the one that was taken back

Status: current

Area: the cycling service

**Who found it.** A test that was written for [6710](6710-replaced-cluster-with-a-waiting-file.md).

**How it showed.** A bad file was removed from `taken/`, a mended one was delivered under its name, and the simulation was restored with `--at`. The bad values were published.

**Cause.** The service still had its own copy, and took the waiting file for a sign that nothing had been taken back.

**Fix.** After such a restore, the copy of a file that had reached `taken/` is used only while the file is there.
The first form of the fix failed in one run of twenty. A kill between the move and its record gives that failure, so a service that starts now records such a move.

**Test.** `test_a_file_that_is_taken_back_gives_way_to_a_mended_one_of_its_name`.
