# 3110. An image of the founder's disk founded a second cluster

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** A copy from between `stratus found` and the first start was put back after a power cut. With one empty disk it became a second cluster, with no operator's word (P45).

**Cause.** The permission was an empty file, which every copy had.

**Fix.** It holds the file's inode and time of creation, and the machine's boot id. A file system that is rolled back in place, with no restart of the machine, still brings it back.

**Tests.** `test_old_disks.py::test_a_copy_from_before_the_founders_first_start_founds_no_cluster`.

**Cost.** A restart between the command and the first start needs the command again.
