# 3330. Full disks did not name the archive

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** While the archive was away the disks filled. The refusal advised a shorter retention, which cannot help.
- **Cause.** It had one advice for every cause.
- **Fix.** It names the archive if that holds back an anchor. The disks still fill, since the only other choice is to lose commits that were promised to the archive.
- **Test.** `test_nothing_expires_while_the_archive_is_unreachable_until_the_disks_are_short`.
