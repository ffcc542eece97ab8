# 6201. A second look at readers who hold up a forecast

Status: replaced by [7500](7500-a-lease-gives-way.md)

[5101](5101-room-for-a-lease-is-decided-when-it-is-granted.md) leaves four cases in which a forecast waits for readers. Each now has a test in `tests/known_issues/test_sharing.py`.
These options were judged by reading, and none was built.

| option | why not |
|---|---|
| end the lease | It loses a pinned commit (P6), which is worse than a wait |
| refuse the first pin too | `sim.read` pins, so a retained commit could not be read (P58). Clients would need a Dataset with no pin |
| reserve one span with each forecast | It refuses forecasts that run today, and covers neither grown inputs nor a lost machine |
| count the leases of plain reads | It refuses a user who reads one cycle after another, as 5101 found |
