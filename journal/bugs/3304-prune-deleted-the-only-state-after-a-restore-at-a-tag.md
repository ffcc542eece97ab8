# 3304. Prune deleted the only state after a restore at a tag

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** Prune, `restore --at` a tag, untag and prune left nothing that could be restored, and `verify` passed.
- **Cause.** The cut lowered the horizon to the commit, and not to the state from which it is recomputed.
- **Fix.** The cut lowers it to that state. Prune and `verify` also round any horizon down to a state, which covers archives that have the old value.
- **Test.** `test_a_restore_at_a_pruned_tag_keeps_its_state_when_the_tag_is_removed`.
