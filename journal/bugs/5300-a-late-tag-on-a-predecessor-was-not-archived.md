# 5300. A late tag on a commit from before a `set_aside` of format 9 was lost in a restore

Status: current

Area: the archive

**Who found it.** An outside test of upgrades left the lead: a commit that had expired could be read before a restore, and not after it.

**How it showed.** A tag keeps a predecessor, and with it up to 50 other commits. If the archive was set after the retention had passed those, they could still be read and tagged. But a restore had only the ones that were tagged when the archive began.

**Cause.** Of the commits before the archive's start, only pinned states were written, and nothing was recomputed from them.

**Fix.** A predecessor's oldest anchor is written too. Each state records how far the archive has the inputs that follow it, across successors, and a restore recomputes that far. Refusing the tag would have taken away what the last release allowed. Writing each such commit would have cost 50 states.

**Test.** `test_a_commit_that_format_9_kept_beside_a_tag_can_be_tagged_and_restored`.

**Cost.** One more state for each such predecessor. A manifest's states have one more field, with a default.
