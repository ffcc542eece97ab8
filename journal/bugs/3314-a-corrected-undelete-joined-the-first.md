# 3314. A corrected `undelete --at` joined the first

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** `--at 10`, Ctrl-C and `--at 100` gave commit 10, and gave up the later ones.
- **Cause.** Only the client's `restore` compared the commits.
- **Fix.** The node replaces an unfinished attempt for another commit.
- **Test.** `test_an_unfinished_attempt_for_another_commit_is_replaced`.
