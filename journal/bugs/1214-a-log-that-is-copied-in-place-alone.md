# 1214. A log that is copied in place alone

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

[1215](1215-the-witness-knows-how-far-the-log-got.md) has since built the first rule below.

**How it showed.** An attack on [1202](1202-the-witness-on-a-full-file-system.md), on three real nodes. B stops, A's `raft.redb` is copied, and A and C commit two seconds later.
That one file is written back in place, and C starts on a mistaken `--dir`. A and B elected a leader, and three commits were gone. This breaks P45, and has since before [1001](1001-a-copy-that-is-written-in-place.md).

**Cause.** The log keeps its inode, and the witness knows only its own. Nothing ties one to the other.

**Not fixed.** Neither of these was built.

| rule | why not |
|---|---|
| The log has a counter of its flushes, and the witness holds a recent value. A log that is behind its witness is a copy | It could work. The witness must take no page, so the value would be in its name or its time, and a new log would have to carry on an earlier one's count. It is a change of format, and a mistake in it would make sound clusters wait |
| A log that was changed long after its witness is a copy | So is a sound one after a crash in the middle of a write, or a `touch`. With one lost disk, that breaks P42 |

**Test.** The known issue `log_alone_copied_in_place_loses_commits.py`. The documented restore empties each folder first, and is not affected.
