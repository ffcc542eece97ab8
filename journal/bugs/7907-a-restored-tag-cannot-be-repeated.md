# 7907. After a restore, a call that repeats a tag never returns

Status: current

Area: the archive

**Who found it.** [The outside check](../7900-an-outside-check-of-the-new-rules-together.md), on e604dd32.
Harm: hang. Promises: P99, P25.

**How it showed.** Restore an archive on three machines, and start the script of [Running a script again](../../docs/running-again.md). Its first `tag(move=True)` gets no answer, also after a restart.
A repeated plain `tag` does the same, in 7741e765 too. On two machines both return.

**Cause.** Restored tags are in `earlier_tags`, which pin nothing, so their commits get no third copy. The gateway waits for that copy unless the commit has expired.

**Fix.** It waits only if the cluster itself keeps the commit past the retention.

**Test.** `test_a_restored_tag_can_be_set_again`, which times out without the fix.
