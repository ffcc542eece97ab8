# 3329. Unfinished and late writes looked like damage

Status: current

Area: the archive

- **Found by.** `tests/archive/test_random_histories.py`, in 9 of its first 14 seeds.
- **How it showed.** `verify` named a missing catalog or manifest of an archive that could be restored. A `restore --at` whose last request had failed could not be repeated.
- **Cause.** A marker that arrived late named a pruned catalog. A restore took on a manifest of which only one copy had been written. The client refused any `--at` or `--without` in a restored cluster.
- **Fix.** `verify` reads the newest catalog, and requires two copies only of a document that is known to be finished. Prune keeps the marked catalog. A restore finishes writing the last manifest. A repeated restore is refused only if it asks for something else.
- **Test.** `test_a_half_written_manifest_and_a_late_marker_are_no_damage`, and `test_a_refused_catalog_does_not_lose_a_simulation_that_a_restore_left_out`.
