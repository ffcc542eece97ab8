# 4202. A second `stratus found` with one seed made a second cluster

Status: current

Area: voters and members

**Who found it.** An outside test of membership. This is what [3111](3111-a-second-found-on-the-first-copy.md) and [3110](3110-an-image-founded-a-cluster.md) left of K4.

**How it showed.** The founder's first copy got a second `stratus found`, and its `--join` named only a machine with an empty disk. The two confirmed work as a second cluster (P48, P54).
A file system that was rolled back in place also brought back the first permission, with no command.

**Cause.** All that could have told either history from a new cluster was on the disks that were lost.

**Fix.** The cluster folder has both facts. Each node records there that its cluster has a second voter, and a founder records each permission that it uses.
A founder that leads alone says so in every message. It and a node with no later epoch ignore each other if the folder of either has the record, so one of the two machines may be restored whole.
If both have lost the record too, and no seed knows better, they hold exactly what a new cluster holds.

**Tests.** In `test_old_disks.py`, `test_founding_again_with_one_seed_makes_no_second_cluster` and `test_a_permission_that_a_rollback_in_place_brings_back_founds_no_cluster`.
What stays is listed, with `test_founding_again_on_two_machines_with_no_record_makes_no_second_cluster`, which is expected to fail. Refusing it would refuse every founder that restarts before its first join.
