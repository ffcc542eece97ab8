# 3315. A rescued cluster continued a pruned archive

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** A rescued ledger was older than a prune. The cluster replaced the catalog, and then nothing could be restored.
- **Cause.** Only `--take-over` compared the counts of prunings.
- **Fix.** Every term but a restore's is taken by `succeed`, which compares them before and after its claim. Every writer and `prune` hold the present epoch's term first.
- **Test.** `test_a_rescued_ledger_that_lacks_a_pruning_leaves_the_archive_alone`.
- **Cost.** Such a cluster archives nothing, and nothing expires in it, until an operator acts.
