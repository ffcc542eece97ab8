# 12113. The archive had no doubt

Status: current

Area: the archive

**Who found it.** An outside reading of the code. A test of recovery then showed the fork on real nodes.

**How it showed.** A restore and an undelete brought suspect commits back as sound ones. A fork of an expired commit in doubt had no doubt.

**Cause.** No manifest recorded a doubt, and such a fork inherited from the temporary copy, which has none.

**Fix.** A manifest has the lone work and the doubt, and the catalog has the verdicts, which a restore applies if its manifest is older. A fork inherits from the original.

**Test.** `test_the_archive_keeps_a_doubt_and_what_may_yet_come_into_doubt` and `test_a_fork_of_an_expired_commit_has_its_doubt`.
