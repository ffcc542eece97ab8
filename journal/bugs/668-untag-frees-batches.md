# 668. `untag` frees batches

Status: current

Area: copies and disks

**How it showed.** A refusal said to delete a tag, and afterwards 60 MB of batches were still kept for a state of 8 kB.

**Cause.** Batches were dropped only when an anchor expired.

**Fix.** `Untag` drops them too.

**Test.** `untagging_frees_the_batches_that_only_the_tag_kept`.

**Cost.** None.
