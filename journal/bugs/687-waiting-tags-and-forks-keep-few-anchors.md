# 687. Waiting tags and forks keep few anchors

Status: current

Area: copies and disks

**How it showed.** [731](731-staged-suspicions-about-limits.md) left the anchors that a waiting tag or fork keeps uncounted. Both could keep every anchor of a forecast, until it paused for lack of disk.

| sequence | cause | fix | test |
|---|---|---|---|
| a fork was abandoned while it waited, and somebody went on reading its commit | the fork waited for as long as the lease lasted ([677](677-a-waiting-fork-holds-its-commit.md)) | the leader ends the wait 60 s after the commit has all its copies. The lease goes on | `an_abandoned_fork_keeps_no_anchor` |
| each tag of an old commit was made before the last was removed | a commit could be tagged for as long as its anchor was kept, for whatever reason | once expired anchors take a 16th of the disks, a new tag or fork of a commit that is over 50 iterations past the retention gets 410 | `successive_tags_cannot_keep_expired_anchors` |

A tag that has been logged still keeps its anchor until it has its copies, which takes one replay.

**Cost.** A new decision in the log.
