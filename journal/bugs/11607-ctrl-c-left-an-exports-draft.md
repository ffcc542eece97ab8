# 11607. Ctrl-C left an export's draft for good

Status: current

Area: the client

**How it showed.** An outside test of a scientist's work found it. 45 of 88 interruptions left a hidden folder that no later export cleared.

**Cause.** A thread made the draft's folder again after it had been deleted with its lock.

**Fix.** Threads make only folders below the draft, which is renamed before it is deleted. The lock stays if anything else does.

**Test.** `test_a_thread_that_outlasts_an_interrupted_export_leaves_no_draft`.
