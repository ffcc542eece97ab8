# 979. Five planted bugs that were missed

Status: current

Area: checks and costs

`make planted` ran to its end on 570cfa8e, and caught 224 of 229 bugs. None of the five is in the system. Each was then seen to be caught after the change below.
No assertion was removed, and no patch. The whole run was not repeated.

| bug | why it was missed | the change |
|---|---|---|
| `voter-folder-not-flushed` | a node flushes that folder for other files too, so the log can be lost only in a short window, which six random cuts seldom hit | the test of power cuts also requires that no file is flushed while its new name is not. With the bug it counts 93 such flushes |
| `corrections-that-cannot-pay` | at 1 ns a cell the planner keeps its plan even if it is given the costs | the scenario adds 12 seeds at 15 ns. A change of speed may rightly cause a plan there, so only the plans before the first one count |
| `replay-waits-for-a-cut-off-holder` | the leader now forwards around the cut ([634](634-failed-links-are-probed-and-bypassed.md)) | a second scenario, in which nobody can call the holder |
| `unlisted-own-copy-is-served` | the commit's digests now also stop that copy ([661](661-a-commit-lists-digests-unless-it-was-placed-once.md)) | the patch also takes out that comparison, and the dropping of the wrong block |
| `unverified-block-is-served` | a reader is also refused a node's own copy if the ledger does not list it | the patch takes out that rule too |

The last two rules guard the same reads, so no test shows either of them alone.
