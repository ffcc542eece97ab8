# 4603. A node started on a restore that failed at its second file

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.

**How it showed.** After an injected error, the folder had one file, and a node started on it.

**Cause.** An unfinished restore was marked by two cluster ids, which are two files.

**Fix.** The first file has a reserved id, which a node refuses by itself. A restore that cannot make that file leaves the folder empty, as it was.

**Test.** `test_no_node_starts_on_a_restore_that_made_only_its_first_file`.
