# 7002. Setting a restored tag again never returned

Status: fixed

**Who found it.** The outside check. Harm: crash or hang. Promises: P99, P25. 7741e765 has it too.

**How it showed.** After a restore from the archive on three machines, a repeated script hung at its first `tag`. Two machines hide it.

**Cause.** A tag returns once its commit has all its copies. Only the archive keeps a restored tag's commit, so nothing makes a third copy. The wait was skipped only if that commit had also expired.

**Fix.** It is skipped unless the cluster itself keeps the commit past the retention.

**Test.** `test_a_restored_tag_can_be_set_again`, which times out without the fix.
