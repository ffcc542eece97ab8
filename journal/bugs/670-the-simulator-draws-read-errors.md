# 670. The simulator draws read errors and hung reads, and two checks are strict again

Status: current

Area: copies and disks

Failing reads used to count as a damaged disk, so the injector gave them to one or two machines at most. Two new faults fail or hang the reads of one disk or of
all, beside any other fault and with no limit. Both are also among the faults that last, during which the cluster has to go on.

- While disks are full, the audit again accepts 507 only for a batch, and for the requests that always need room.
- `while_most_disks_are_full_the_leader_stays` again checks all four disks, however many entries the run logs.
