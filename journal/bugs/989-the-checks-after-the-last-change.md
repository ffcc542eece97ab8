# 989. The checks after the last change to the nodes

Status: current

Area: checks and costs

The nodes' code is that of 8330a53c. The machine had 32 cores, and a load of 70 to 220.

## From outside

Sixteen runs of 130 s on fresh seeds made 207,844 requests beside 130 faults. None broke a promise.

| checker | profile | nodes | seed | requests | faults | options |
|---|---|---|---|---|---|---|
| recorder | pair | 2 | 8544627 | 7181 | 5 | |
| recorder | disk | 5 | 3774119 | 6411 | 7 | |
| recorder | plain | 11 | 5176874 | 5936 | 5 | `--forecast` |
| recorder | memory | 3 | 4050299 | 6960 | 5 | |
| audit | plain | 3 | 6277458 | 16829 | 7 | `--flood` |
| audit | shared | 10 | 8006854 | 11957 | 4 | |
| audit | memory | 3 | 6931161 | 10202 | 3 | |
| audit | disk | 5 | 6306842 | 19611 | 4 | |
| recorder | plain | 3 | 3252430 | 13984 | 16 | |
| recorder | plain | 4 | 8171717 | 26527 | 10 | `--flood` |
| recorder | plain | 7 | 4025350 | 8375 | 9 | `--early-drain` |
| recorder | shared | 6 | 7143128 | 12819 | 9 | |
| audit | pair | 2 | 3135334 | 15695 | 19 | |
| audit | plain | 4 | 9625771 | 14243 | 10 | |
| audit | plain | 5 | 2971293 | 10959 | 7 | `--early-drain --forecast` |
| audit | plain | 11 | 6332260 | 20155 | 10 | |

The two seeds of the memory profile that had failed, 1689178 and 5098761, passed too. The first had shown [987](987-a-start-passed-the-memory.md) in both of its runs without that fix.

## Other checks

| check | result |
|---|---|
| the 103 scripts of the bugs of 0.2.0 | all pass |
| the consensus simulation, 20,000 seeds from 65000000 | all pass. They ran on 75bf2dc4, whose consensus is the same |
| the simulator, 4,000 seeds from 132000000 | all pass. The 20,000 that we wanted take about 16 core-hours, and were not run |
| the scenarios of a wrong block that was left out, and of a tag's third copy, on 200 seeds | all pass |
| the stress test of a cluster, seeds 61538118, 77682295, 45395934, 79250409 and 99412940 | all pass |
| the compiler's fuzzer, ten minutes of each mode | two finds, fixed in [949](949-two-more-finds-of-the-fuzzer.md) |
| the recorder's memory profile, ten fresh seeds, each on 3 and on 5 nodes | no violation in 20 runs |
| `python -m bench --nodes 8 --size real-load --memory 475MB --retention 0` | right, with a peak of 445 MB |
| `python -m bench --nodes 1000 --size stand-in --memory 128MiB` | right, with a peak of 97 MB |
| `make docs` | passes |

The ageing run is still unsettled. On 570cfa8e, at a load of 200, a restart grew from 2.22 to 3.36 s, which fails it. It has not been repeated on a quiet machine.
