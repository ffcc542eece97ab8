# 881. What the survivor of a pair commits after a declaration

Status: current

Area: voters and members

**The question.** [878](878-a-new-leader-confirms-its-second-voter.md) found by reading that some entries still commit with the log on one disk after `stratus declare-lost`.

**Staged, on real nodes.** A pair was killed during a run, and one disk was emptied and declared lost. Its node came back able to store blocks but not a log. The survivor confirmed
a new token, a revocation, and tens of commits of the earlier run. So the finding is real. The survivor's folder was copied during that time.

| Then | Outcome |
|---|---|
| The partner gets its log, and the survivor's disk is emptied | Every commit and token change is kept |
| The partner gets its log and is paused, and the survivor is put back from the copy, as new files or in place | The survivor waits for the partner. Everything is kept |
| The partner never gets its log, and the survivor is put back from the copy | The survivor waits for a new declaration, and answers nothing |

**Verdict.** No promise is broken. What was confirmed in that time is lost only if the survivor's disk is lost too, before the first loss is repaired. That is two disks of two, and P44 allows one.
The commits' blocks are on two machines, as the first guarantee says. Nothing was changed.
