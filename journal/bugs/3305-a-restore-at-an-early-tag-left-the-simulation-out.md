# 3305. A restore at an early tag left the simulation out

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** `--at` a tag from before the archive began said that there was no state, and succeeded. The simulation then counted as deleted.
- **Cause.** The cut left the lineage's start after its last commit.
- **Fix.** The cut lowers the start too. A commit that was asked for and cannot be had is always an error.
- **Test.** `test_a_tag_that_is_older_than_the_archive_can_be_restored_and_continued`.
