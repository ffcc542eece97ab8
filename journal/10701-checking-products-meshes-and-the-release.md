# 10701. Products, meshes and the release, checked once more

Status: current

All figures are from three cores of a Zen 5, which other work kept busy. So processor times count, and the clock's are rough.

| what | method | result |
|---|---|---|
| the probability map, in turn with xarray and Dask | `python -m bench.products --turns 3 probability` | 0.18 of Dask's time |
| what the client receives for its 720,000 bytes | TCP's counters of the client's sockets | 721,398 bytes |
| products under faults | `make audit`, scenarios `archive` for 120 s and `quick` for 60 s | No violation. 187 were answered and checked, 20 of them on forks. There were 4 calls of `set_aside`, 2 restores, and 5 answers of 410 |
| UXarray 2026.10 on exports of the two real meshes of [10700](10700-a-rule-for-centres-on-one-circle.md) | `ux.open_dataset` | Both open, and the global one's faces add up to 4π |

`python -m bench.meshes`, on three nodes of one thread, with the rule for ties. Each time is the median of three analyses, after the first.

| columns | ready, s | the mesh, MiB | processor, s: grid, mesh | ratio | ratio by the clock | nodes, GiB: grid, mesh |
|---|---|---|---|---|---|---|
| 225,225 | 1.6 | 140 | 6.2, 6.4 | 1.03 | 1.61 | 0.7, 1.1 |
| 2,255,809 | 10.0 | 621 | 49, 62 | 1.27 | 1.22 | 3.3, 5.1 |

**The scenario `maps`** compared two cycles that had readers with one that had none, and was the first. That could not show 5%. It now drops the first cycle, and gives the medians of six of each kind, in turn.

**Doubt.** Only leases and reads of the newest commit said that a commit is in doubt. One function now marks every answer that comes from such a commit, at the cost of one look at the node's ledger.

**The golden folder of 0.3.0** has a second cluster, because the recorded functions send rows in cells to every simulation, and a mesh refuses those. It has no witness.
The folder's tests had assumed that every recorded folder is of an earlier release, whose unnamed tables and renamed files are refused. They now ask the newer folders for the present rules.

**The client did not shrink.** It has 11,760 lines, against 10,259 in 0.2.3. A search for repeated code found only a pair of overloads in it, and what kept old programs running had been deleted already.
Meshes, products, profiles, windows and forks with other fields added about 700 lines in files of their own.
