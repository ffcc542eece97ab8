# 1215. The witness knows how far the log got

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

**How it showed.** [1214](1214-a-log-that-is-copied-in-place-alone.md): an old `raft.redb` alone was written into its own file, and commits were lost beside an empty disk.

**Cause.** Nothing tied the log to its witness.

**Fix** (`progress.rs`, `witness.rs`). redb's header already numbers the transactions, so the log's format is the same. Each new `raft.stamp` gets a time of modification whose seconds follow from the log's stamp,
and whose nanoseconds are the number that has just been flushed. A log that is behind a witness of its own file is a copy. The earlier rules are unchanged, and this one is only added to them.

| a sound folder | why it is no copy |
|---|---|
| A kill or a power cut between the log and the witness | The number is taken before the flush, and is recorded after it. The witness can only lag |
| The same at a start, when the numbers begin again | The new log is another file, so the old witness does not name it. If it has the stamp of a deleted log, the time is cleared first |
| A full file system | A time needs no page |
| A witness of an earlier build, or one that was touched | The clock gives no time between 1982 and 2014 |
| Coarse times | They are rounded down |

**Tests.** `test_an_old_log_that_is_written_into_its_own_file_alone_is_noticed` loses a token without the fix. The tests of `file.rs` and `witness.rs` have the first, second and fourth rows,
and fail if redb moves the numbers.

**Cost.** One more call a second on a busy voter. `raft.stamp` looks decades old, so a tool that deletes files by that time alone would take it. One new log in a billion shares its seconds with the last,
and the time is then cleared as in the second row.

**What stays.** The rule is silent if `raft.stamp` was deleted or lost its exact time, and for a copy that lacks a billion transactions. The witness has no other place for the number that needs no space:
its length is in use, and a changing name was rejected in [1001](1001-a-copy-that-is-written-in-place.md). `log_alone_copied_in_place_loses_commits.py` now cuts the time to whole seconds. The limits of 1001 apply too.
