# 3302. Prune went by tags that a restore would not have

Status: current

Area: the archive

- **Found by.** Reading the code, for journal 3301.
- **How it showed.** A tag is removed, the archive is pruned, and the cluster is lost before the next manifest. The restore lists the tag, and cannot read it. A shortened retention did the same.
- **Cause.** Prune looked only at the ledger's settings.
- **Fix.** It also keeps what the newest manifest promises.
- **Test.** `test_a_tag_is_spared_until_its_removal_is_archived`.
- **Cost.** One more manifest is read in each step.
