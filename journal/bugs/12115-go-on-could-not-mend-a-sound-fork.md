# 12115. `go-on` could not mend a sound fork

Status: current

Area: forks and failed models

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A fork of commit 13 was in doubt from 11, so `go-on` asked for its commit 10, which it never had.

**Cause.** A fork inherited unchecked work, and nothing that its parent learnt later reached it.

**Fix.** `go-on` rechecks the parent first, and the ledger passes the result on to its forks. A fork that does begin with wrong cells is refused, with the reason.

**Test.** `test_go_on_mends_a_sound_fork_and_refuses_one_that_begins_with_wrong_cells`.
