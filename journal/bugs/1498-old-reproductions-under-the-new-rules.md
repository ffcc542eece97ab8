# 1498. The old reproductions under the new rules

Status: current

Area: checks and costs

We ran the 103 reproductions of the bugs of 0.2.0 on the merged tree. Two of the Slurm launcher hung, because their stand-in for `squeue` ignores its format.
The launcher now looks for its steps under the job's own id when `squeue` gives no other, and both pass.
One found a fault: a local cluster whose nodes got `--dir` among their arguments was never founded. That is fixed.

Eight need a recovery that was withdrawn, or a machine without a vote. In the first five the cluster waited for an operator.

| what it stages | why it no longer passes |
|---|---|
| a pair with an emptied node | two machines lose a disk, which needs one declaration |
| two nodes with one voter id, on three machines | three machines lose a disk while another voter is down. Its case on six machines passes |
| two votes for one machine, after one drain | the same. No machine got two votes, and the case of two drains passes |
| a folder that once moved loses its log | three machines lose a log while another voter restarts |
| an unfinished drain, and then two lost disks | five machines lose two disks while another is down or restarts |
| flipped bits in two voters' logs, in the last entry | the same: the cluster gave no answer. The case of the header passes |
| a voter that cannot write its log; a restore over the old folders | each needs a machine with no vote among six or seven |

These scripts make no declaration, so they do not show that the data is whole afterwards. `tests/cluster/test_declarations.py` and the consensus simulation's `limits.rs` require that for such waits.
