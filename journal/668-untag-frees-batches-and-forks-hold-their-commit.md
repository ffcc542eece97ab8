# 668. `untag` frees batches, and a waiting fork holds its commit

Status: current

**`untag`.** A refusal said to delete a tag, and afterwards 60 MB of batches were still kept for a state of 8 kB. Batches were dropped only when an anchor
expired. `Untag` now drops them too. The test is `untagging_frees_the_batches_that_only_the_tag_kept`.

**Forks.** 8 or 9 of 30 forks of a running simulation failed with "has expired". The commit expired while the fork waited for its third copy. It could also
expire between the lease that chose it and the entry of the fork.

A commit that forks wait for now holds back the anchor before it, until the last of them is made or its lease ends.
A fork that names no iteration takes the newest commit when its entry is applied. The test is
`the_newest_commit_does_not_expire_while_forks_wait_for_its_copies`.

**Cost.** A fork that is abandoned while it waits keeps old anchors until the lease ends, 60 s after its last use.
