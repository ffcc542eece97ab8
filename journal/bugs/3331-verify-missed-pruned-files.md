# 3331. `verify` called pruned files damage

Status: current

Area: the archive

- **Found by.** An outside check of the fix in journal 3301, which had caused it.
- **How it showed.** After a prune, a longer retention made `verify` name every file that had been pruned.
- **Cause.** The test of whether a file is needed used the present retention, even before the horizon.
- **Fix.** The retention only sets the horizon. Before it, only pinned commits count.
- **Test.** `test_pruning_spares_the_tags_and_the_last_two_states`.
