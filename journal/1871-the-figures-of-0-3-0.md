# 1871. The figures of 0.3.0

Status: current

**The questions for separate machines.** Does the release keep two full forecast days in a row under 25 s? On six machines, does a calm cycle take half of bce1a305's time?
On twelve, what do a slow node, a paused node, 40 users and a lost rack cost?
At full size, how long is a cycle in which a rack of five machines is destroyed?

All runs are of 1e4dfa78, with new seeds. Later commits change the client and the cross-check, and not a running node.

## Separate machines

Every run that is listed passed every check, `python -m bench.check` included. bce1a305's had only their sampled iterations checked.

| machines | `python -m bench --hosts ... --limit skip` | cycles, s | slowest 1% of reads, s |
|---|---|---|---|
| 50 | `--size full --scenario forecast-day` | 18.8, 18.1, 18.2, 18.6, **19.7** | 0.38 |
| the same | again | 19.0, 16.9, 16.8, 17.2, **22.4** | 0.39 |
| the same | `--size full --scenario lost-rack --racks 10` | calm 16.7, then **19.5** | 0.42 |
| 6 | `--shares 48`, in turn with bce1a305 | 14.6, 13.7, 15.3 against 27.6, 26.2, 28.2 | |
| 12 | `--shares 96 --scenario slow-node` | calm 15.8, then 20.3; calm 17.0, then 17.4 | |
| 12 | `--shares 96 --scenario rotating-pause` | calm 16.1, then 25.1; calm 16.4, then 25.4 | |
| 12 | `--shares 80 --spare 2 --scenario shared` | calm 15.5, then 18.3 | |

On six machines no node was late, and no voter replaced. Three earlier runs there took 14.6, 16.4 and 14.6 s; their partners did not start, because bce1a305 was given a new cluster folder.
A second `shared` run was under way when the machines were returned. [1870](1870-relief-within-a-cycle.md) has the three earlier runs at full size, of which two passed 25 s.

**The roofline.** A full cycle takes 4,200 processor seconds, or 10.5 s of 400 cores, and its ingest 3 to 5 s, in which cores mostly idle. So 17 s is within a fifth of what this design allows.
A third of the steps' time goes to twins.

## One machine

An idle VM of 32 cores, with AVX2 only. Its host disturbed the second run of each row with 16 shares, and the last two rows. Every check that ended passed.

| `python -m bench` | result |
|---|---|
| `--nodes 8 --cores 8` | 44.1, 40.6, 50.4 processor s, in turn with bce1a305's 61.1, 54.7, 62.6. Cycles of 5.97, 5.41, 6.92 s, and the rival's 5.31, 4.24, 4.45 |
| `--nodes 16 --cores 32` | 3.08, 3.60, 3.51 s, and the rival's 2.84, 2.99, 2.93 |
| `--shares 16 --nodes 2`; `4`; `8`; `16` | 15.0, 17.0; 17.5, 15.8; 17.4, 19.1; 13.3, 10.6 s |
| `--shares 16 --nodes 2 --memory 3427MB`; `3100MB` | 20.5, 24.5; 33.3, 31.8 s |
| `--nodes 48 --racks 6 --shares 16 --rack leader --scenario lost-rack` | calm 16.9 s, then 16.6 |
| the same, `dark-rack`; `cut-rack` | calm, fault and mending: 14.4, 20.9, 19.9; 17.5, 19.3, 18.7 s. No read failed, and the slowest took 6.4 s |
| `--nodes 8 --cores 8 --model max`; `decimal`; `bare` | 47.1; 51.5; 101.3 processor s, against the storm's 44.1. Their judge was stopped before it ended |
| `bench.stencils` | heat 2.9 times Numba, acoustic 2.6, shallow water 1.23 |
| `bench.bulk --gb 4` | load 9.0 s, assign 9.2, reads 3.8 and 4.2, export 4.1 |
| the same with `--clients 4` | load 7.2 s, assign 6.2, reads 2.0 and 2.4 |

**The next thing to fix.** With 16 shares, two to eight nodes compute 95% of their cells twice, and take 372 to 431 processor seconds. Sixteen repeat 5%, and take about 255.
So the planner gives large nodes twins although links are free. We guess that the test of a link reads low on loopback, and did not force copies to compare.

## What the last checks found

| finding | cause | outcome |
|---|---|---|
| Random model 133480271 was refused by the cross-check, although it is sound | the check triggered a batch with the model's reach, and not with its own | fixed |
| A client that wrote member files once held 178 MB, where two members have 160 | 91 MB were in use. glibc kept the rest in the arenas of the threads that fetched ahead | it fetches ahead only if that fits, and peaks at 113 MB. Mapping every read's array gave 119 MB and keeps the overlap, but changes all reads |
| A node of 128 MiB reached 145 beside 18 readers, on 25ce261b | probably that of 1900, whose fix came later | 117 to 124 MiB in three runs under like load |
| A node of 64 MiB with a full ledger once answered 429 to a large batch, at a load of over 200 | by elimination, its decoder ran for long enough to be measured, and did not fit | open. It did not recur in three runs, and the test is unchanged |
| Simulator seed 1799439576860495 waited in vain | three unlabelled machines were removed, and a rack was destroyed before copies had moved. An acknowledged piece was lost | fixed by [3106](bugs/3106-a-third-just-after-a-removal.md): a removal takes effect only once copies have moved. 5d581335 made the harness wait and called this a limit; both are undone. 3,999 other fresh seeds passed, on 223f3884 and 207f84da |
