# An outside check of the faster paths, products and meshes

The step, the records, the ingest and the leader were all changed after 46772f54, and products and meshes were added.
Each change had its own tests. Nothing had used them together, on real processes, while nodes failed.
A model that wrote none of that code made this check, from the documents, with a client outside this tree.

## The promises

| source | what was held against the record |
|---|---|
| batches (P17 to P22, P80) | every acknowledged batch and assignment is listed once, with its first acknowledgment. Each commit's inputs are exactly the live ones |
| commits (P2 to P4, P8, P30, P43, P44) | a number has one digest for ever, the history has no gap, nothing commits unasked, and tags stay readable |
| answers (P9, P10, P13, P14) | reads, digests and statistics equal an independent computation, and the newest commit never goes back |
| progress (P25, P29, P32, P33, P51) | once the faults end, every call returns and `lacking_copies` is 0. No node ends by itself, no error is unexpected, and a drain ends with status 0 |
| forks and the archive (P34, P40, P82) | a fork has its commit's cells and batches. A restore has the same commits, and goes on with the right bits |
| [products](../docs/products.md) | they equal NumPy's on the same commit, whether that is the newest, superseded, tagged or archived |
| [meshes](../docs/meshes.md) | a row reaches exactly the cells within its great circle, and is interpolated in its Delaunay triangle, in any order of the cells |

## The method

Five or six nodes, the client and the comparison shared four cores of an Intel Xeon (Ice Lake), under a load average of up to 180. Small runs had their default handling.
A run had 45 to 100 s of faults, and one to three of these models:

| model | what it reaches | its own arithmetic |
|---|---|---|
| the storm | merged cohorts, fixed totals by difference, twins | `bench/kernel.py`, and the digest from its definition |
| six members, periodic, with a stencil | the fast path of vectors, assignments, a failing batch and `set_aside` | Numba |
| a mesh across the date line, in no order | slots, reach in metres | NumPy |
| surfaces and a stage after the aggregate | extremes, vector statistics, forks with other fields | NumPy |

Threads sent large batches beside a node and from afar, and a small one for each iteration. Others cancelled in mid-step, read, derived, tagged and forked.
Each run ended with all nodes killed and restarted, and more reads and iterations. Eight then restored the archive on a new cluster, and ran on there.

| build | what differed | requests | faults | commits | reads | products |
|---|---|---|---|---|---|---|
| b0529693 | | 1,374 | 7 | 862 | 117 | 37 |
| 02c30b5e | small grids, long runs | 1,380 | 7 | 1,725 | 104 | 57 |
| 02c30b5e | twins over 15 MB/s, cut links | 1,064 | 11 | 440 | 144 | 71 |
| 02c30b5e | 256 MiB of memory, 400 MB of disk | 1,397 | 8 | 1,046 | 118 | 56 |
| a draft of 3e26f619 | surfaces | 942 | 10 | 209 | 248 | 116 |
| a draft of 3cbed901 | faults just after a cycle's last anchor | 699 | 8 | 522 | 119 | 45 |
| the same | twins over 20 MB/s, 384 MiB | 925 | 8 | 619 | 93 | 51 |
| e003a543 | paused leaders, drains, dropped rows | 2,064 | 12 | 2,553 | 242 | 108 |
| e003a543 | orderly stops, surfaces | 2,199 | 15 | 3,128 | 228 | 97 |
| 7a12aad2 | twins, anchors and the archive together | 1,672 | 7 | 1,747 | 152 | 66 |
| all | | 13,716 | 93 | 12,851 | 1,565 | 704 |

The faults were 13 kills of one or two nodes, 18 of all, 8 orderly stops, 19 pauses, 20 losses of one or two disks, 11 drains and 4 cuts. Of these, 29 were aimed at the leader.
The storm's 5,480 digests were all compared. The other models' commits were compared by their inputs, statistics, reads and products.

**No run lost anything, gave a wrong answer, crashed a node or hung.** Ten products of the first run were refused, because the client named a dimension that its mesh lacked.
The slowest read took 43 s, the slowest drain 46 s and the slowest repair 52 s. We did not separate those from the machine's load.

These passed too:

- 41 kinds of product, with missing values and a periodic axis, and a global, a refined and a polar mesh, all against NumPy and with no faults.
- The audit's `restore_elsewhere` on b0529693, its `experiments` on the draft of 3cbed901, and `--large-batches` on e003a543.
- The folders and archives of earlier releases, on 7a12aad2.

## What was found

Reading the code and the documents found all but the last of these.

| find | outcome |
|---|---|
| A fork could turn a `Surface` into a field with levels, or back. Reads and exports then showed one level of many | the Python client refuses it since fd792df8. Nodes store both alike, and do not check it |
| A fork that reordered fields lost its probes in silence | refused since fd792df8 |
| 48 iterations started together, where P22 allowed six | since 3bb35670 only for a state of at most 512 KiB. P22 was amended, and the changelog says so |
| The Python tests all turned off the default handling of small runs | the documents' tests and one more now use the default |
| Nodes count a loopback address as a fast link, even behind a slow proxy. So no test on real processes reaches the [late anchor](8102-an-anchor-after-the-commit.md) | still so. Four of these runs had other addresses, in a network namespace |
| A product along a dimension that a mesh lacks was refused with the slots' dimensions, and not the mesh's | seen on b0529693, and not tried again |

## The tests that changed

We read every change to a test of 46772f54, up to 7a12aad2. All but these are as strict as they were.

| test | verdict |
|---|---|
| `twins.rs::a_machine_that_slows_within_a_cycle_gives_up_blocks_and_no_other_twin_moves` | for a while the leader's own estimate of speed excused any node. The old assertion is back. But the scene now has equal hosts and repeats its first cycle, which steps round an unexplained fault: in one seed a healthy host gets the lowest speed ([8500](8500-what-a-copy-costs.md)) |
| the planner's `twins_stay_when_links_seem_five_times_as_cheap_beside_the_steps` | it now asks that only of links twice as cheap, and also that twins go on fast ones. That follows the new costs |

## What was not checked

- Power cuts, so not whether a write was really flushed. Full, old or damaged disks, racks, S3, quotas and tokens.
- Progress *during* a fault (P28), and the memory limit (P60), beyond what the audit's runs did.
- More than six nodes, so no relays or bystanders, and no real network or processor other than this one.
- Which coding each record had. That a late anchor was made follows from the links' rates, and was not observed.
- The ensemble filter on a mesh, member files, VIL, and products from the command line or the service.
- Whether the planted bugs are still caught after their patches were refitted.
