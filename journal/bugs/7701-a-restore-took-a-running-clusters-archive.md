# 7701. A restore with no option took the archive from a cluster in service

Status: current

Area: the archive

**Who found it.** An outside test of the default settings.
Harm: lost data. Promise: P82.

**How it showed.** A spare cluster was restored without `--read-only`. The cluster in service went on committing, archived nothing more, and could not take the archive back.

**Cause.** A restore took the next term whoever had the last.

**Fix.** It first asks that cluster ([7700](../7700-ask-the-archive-before-going-on.md)).

**Test.** `test_a_running_cluster_keeps_its_archive_unless_a_restore_is_told_to_take_it`.
