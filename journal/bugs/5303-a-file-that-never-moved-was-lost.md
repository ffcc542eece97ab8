# 5303. A file that had counted was lost, if it was replaced before it could move

Status: current

Area: the cycling service

**Who found it.** The service's random test, with seed 40513.

**How it showed.** A file was acknowledged, but a fault kept it from `taken/`. Its sender then replaced it by other values, which were rejected. After a return to a backup the analyses lacked the first file.

**Cause.** The service deleted its own copy once the cycle was safe, whether or not the file had reached `taken/`.

**Fix.** The journal records the move. The copy of a file that has counted and never moved goes to `taken/` before it is deleted.

**Test.** `test_a_file_that_was_replaced_before_it_could_move_is_kept_as_it_counted`.

**Cost.** With an archive, one more write of the journal for each file.
