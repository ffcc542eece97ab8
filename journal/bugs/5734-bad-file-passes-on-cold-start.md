# 5734. After a cold start, one bad file stopped all cycles

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.

**How it showed.** The model's gain was 0 on the first guess. A file with a fill value passed there, so the service blamed the state and exited.

**Cause.** A pass on an earlier state cleared a file, even if the file had no effect there.

**Fix.** A trial that passes is compared with one without the file. If their digests agree, it proves nothing. It still counts if the file before was set aside too, because a good file may also have no effect on the first guess.

**Test.** `test_a_bad_file_is_not_cleared_by_a_state_on_which_it_has_no_effect`.

**Cost.** One more trial. On a spoilt state, a good file that has no effect on any sound state is set aside. For two bad files in a row, see [5761](5761-second-bad-file-on-cold-start.md).
