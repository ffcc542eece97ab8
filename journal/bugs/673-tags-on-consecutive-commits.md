# 673. Tags on consecutive commits take what is reserved for them

Status: current

Area: copies and disks

**How it showed.** With no fault, one user's tags took 285 MB of disks of 315 MB. She was charged 66 MB, and the forecast could not commit.

**Cause.** Each tag kept its chain. Compaction skipped the later of two neighbours because its predecessor was kept, and the earlier because it was a base.

**Fix.** The blocks of a tag are rewritten whole, from the end of the chain backwards ([662](662-a-durable-commit-depends-on-no-chain.md)).

**Test.** `tags_on_consecutive_commits_take_no_more_disk_than_is_reserved_for_them`.

**Cost.** That of 662.
