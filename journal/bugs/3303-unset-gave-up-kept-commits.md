# 3303. `unset` gave up kept commits

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** After a restore, `unset` silently lost the commits of `keep_every` and of the retention.
- **Cause.** It looked only for tags.
- **Fix.** It is refused while any promised commit is only in the archive. `keep_every` cannot be changed, so the refusal would never end, and a replaced cluster could never be unset. `--force` therefore gives those commits up on the operator's order.
- **Test.** `test_neither_prune_nor_unset_gives_up_what_a_restored_simulation_keeps`.
- **Cost.** Soon after a restore, `unset` usually needs `--force`.
