# 4108. Dark and cut racks at 48 nodes end

Status: current

[Entry 1862](1862-racks-at-48-nodes-and-fresh-seeds.md) has three runs of aad5e780 that were stopped after 200 s (K23). The stall does not repeat, and its cause was not found.

`python -m bench --nodes 48 --racks 6 --shares 4 --memory 1GiB --limit skip --check windows`, on five shared cores and a tmpfs of 19 GiB. That is a quarter of the earlier job, on a quarter of its disk.
Every answer was right, and no read failed. Times are in seconds.

| `--scenario` | `--rack` | seed | calm cycle | with the fault | with the return | reads | slowest read |
|---|---|---|---|---|---|---|---|
| `dark-rack` | `leader` | 29278500 | 28 | 26 | 25 | 3,164 | 3.2 |
| `dark-rack` | `busiest` | 753227624 | 34 | 31 | 33 | 3,947 | 2.9 |
| `dark-rack` | `other` | 604437603 | 28 | 26 | 29 | 3,314 | 2.7 |
| `cut-rack` | `leader` | 40880037 | 42 | 31 | 30 | 4,115 | 4.2 |
| `cut-rack` | `busiest` | 975041876 | 36 | 36 | 31 | 4,135 | 3.2 |
| `cut-rack` | `other` | 591215032 | 29 | 31 | 32 | 3,664 | 2.8 |
| `dark-rack` | `leader`, with 11 GiB and `--memory 600MiB` | 908157214 | 29 | 29 | 32 | 3,628 | 2.9 |

The guess was a feedback between leases, replays and the disks' budget. The last row has less disk, and does not show it. Nor did one run of `dark-rack` on 6e6e6bac, before [4100](4100-a-lease-is-never-ended-for-room.md).

These runs do not cover 16 shares, or a disk whose flushes are slow. The stopped runs had both.
