# 3316. `--take-over` seized an unrelated archive

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** A location had been given to another cluster. The first took it over, and its prune deleted the other's data.
- **Cause.** It compared the first term, which is 0 in every archive.
- **Fix.** Some owner since the last restore must be an epoch of this cluster's history.
- **Test.** `test_the_archive_of_an_unrelated_cluster_cannot_be_taken_over`.
