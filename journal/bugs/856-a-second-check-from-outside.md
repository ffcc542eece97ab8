# 856. A second check from outside

Status: current

Area: checks and costs

The recorder of [850](850-checking-the-promises-from-outside.md) ran again on fresh seeds, and found no violation. The commits from b899c8b5 on have the fix of absent voters (624).

| commit | seed | cluster | requests | faults |
|---|---|---|---|---|
| 3f24be1c | 8301 | plain, 3 nodes, kills, old disks and wipes | 18,535 | 12 |
| 3f24be1c | 8302 | shared, 10 nodes | 10,172 | 8 |
| 3f24be1c | 8303 | disk, 3 nodes | 14,164 | 15 |
| b899c8b5 | 8304 | memory, 5 nodes | 14,034 | 4 |
| 7e7760e1 | 8306 | plain, 3 nodes, kills, old disks and wipes | 26,886 | 17 |
| 3177ac58 | 8308 | plain, 3 nodes, kills, old disks and wipes | 18,697 | 15 |
| 3177ac58 | 8307 | plain, 3 nodes, kills, old disks and wipes | 25,414 | 19 |
| a94cc37c | 8309 | pair, kills, old disks and wipes | 9,130 | 8 |

Three busy clusters of 0.2.0 were upgraded as in 850. All bits were equal.

| commit | nodes | stopped by | batches | tags | forks | commits compared |
|---|---|---|---|---|---|---|
| 7e7760e1 | 3 | SIGKILL | 3,311 | 22 | 6 | 61 |
| 7e7760e1 | 5 | SIGINT, and one node killed just after SIGTERM | 3,016 | 20 | 2 | 46 |
| 3177ac58 | 3 | SIGKILL | 3,221 | 22 | 6 | 61 |
