# 1147. The scan at a start took 64 MiB on any node

Status: current

Area: checks and costs

**How it showed.** A node of 128 MiB with 17,000 records was at 110 MiB before it had served a request. More records would have taken it past its limit.

**Cause.** Eight threads scan the disk, each with a buffer of 8 MiB, while the list of records grows.

**Fix.** The buffers may take an eighth of `--memory` (`Store::open_within`).

**Test.** `test_a_small_node_scans_a_large_disk_with_few_buffers` allows 64 MiB. Without the fix the node reaches 88.

**Cost.** A node of under 512 MiB scans with fewer threads: two at 128 MiB.
