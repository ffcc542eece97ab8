# 11516. A tag waited for copies that nobody was making

Status: current

Area: copies and disks

**Who found it.** An outside test of the core, by reading the code.

**How it showed.** One caller tagged a superseded commit, and another moved the tag on before that commit had its copies. The first call hung for a minute on a sound, idle cluster, and then raised `UnavailableError`.

**Cause.** A tag is answered once its commit has all its copies. They are made only while the commit is durable, and the wait did not look at that.

**Fix.** The wait also ends when nothing keeps the commit any more. A fork's wait is the same function.

**Test.** `a_tag_is_answered_although_it_is_removed_before_its_commit_has_copies`.
