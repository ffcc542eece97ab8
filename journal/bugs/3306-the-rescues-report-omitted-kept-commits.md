# 3306. The rescue's report omitted kept commits

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** It marked nothing, though no survivor held the commits of `keep_every`, or the oldest anchor of the retention.
- **Cause.** It looked only at tags and the newest commit.
- **Fix.** It lists each promised commit that is not whole and cannot be recomputed.
- **Test.** `test_a_rescues_report_has_every_kept_commit_that_no_survivor_holds`.
