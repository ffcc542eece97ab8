# 853. A backup of 0.2.0 that is copied over its own folders is undone

Status: replaced by 873

Area: checks and costs

[873](873-a-later-log-without-a-label.md) has since fixed this.

**How it showed.** Six nodes of 0.2.0 were backed up. The sixth then became a voter, and a simulation was deleted. The copies were written over the folders,
and this release's `stratus restore` marked all six. On this release's nodes the simulation was still deleted, and five of the six were healthy.

**Cause.** The sixth node's copy has no `raft.redb`, so its newer one stays, and wins. [604](604-the-label-of-a-folder.md) finds that by the folder's label,
and 0.2.0 wrote none. A folder that this release has used is refused.

**Still open.** No fix was tried. Emptying each folder first avoids it, as [the steps](../../docs/recovery.md#back-up-and-restore) say. They also said
that every such folder is refused, and now name the exception.

**Test.** The known issue `backup_of_0_2_copied_over_its_folders_is_undone.py`. It has no node of 0.2.0, so it removes the labels from present folders. It passes if it empties the folders first.
