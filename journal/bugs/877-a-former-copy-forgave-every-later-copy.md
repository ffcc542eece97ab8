# 877. A voter that began as a copy forgave every later copy

Status: current

Area: voters and members

[1201](1201-two-copies-were-taken-for-a-restore.md) has since removed the exception altogether.

**How it showed.** Found by reading [872](872-a-log-knows-that-it-was-copied.md), and then staged in the simulation. Three folders are moved with `cp`, and the cluster runs. Some time later A is cut off, and B and C commit.
B is put back from an old copy, and C starts on a mistaken `--dir`. A and B elected a leader, and the commits were gone.

**Cause.** The first leader of a restored cluster is proven while the others are still copies, so it must not count them as copies. That exception held for every voter that had begun as a copy, for as long as its process ran.
So 872 did not protect a cluster that had been moved or restored until its nodes had restarted once more.

**Fix.** The exception holds only for a voter that was elected with a copied log, and only until its first commit or its first entries from another leader. By then a majority is proven.

**Tests.** `a_voter_that_began_as_a_copy_does_not_go_on_with_a_later_copy_beside_an_empty_disk` forks without the fix. `test_a_voter_that_began_as_a_copy_waits_beside_a_later_copy_and_an_empty_folder` has the same sequence on real nodes, with a pause for the cut.
Without the fix they go on where they should wait. In the one such run that was examined, no commit was lost.

**Cost.** Five voters that were all restored, two of them to empty folders, wait for `stratus declare-lost` if their first leader stops before both others have caught up. Three voters already did.
