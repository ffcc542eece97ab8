# 10200. Checks that stay in the cache, and a digest in four chains

Status: current. It changes [9600](9600-checksums-that-follow-a-step.md).

**Problem.** On 50 machines of Zen 3, a node's steps took 143 s against 130 before the checksums came ([9001](9001-fifty-machines-again.md)). That is about 3 ns for each step of a cell,
which is what reading it from memory once more would take. The checks may cost 5% of the job.

## The roofline

A sum takes 0.15 ns for 16 bytes from the second-level cache. So the question is where each input is when it is summed.

| input | bytes a cell | it was summed | now |
|---|---|---|---|
| new cells | 16 | with their tile | the same |
| old cells | 16 | after their plane. By then 160 KB of each of five states had passed through a cache of 512 KB, which two threads share | with the tile that the coder has just read |
| fixed totals | 4 | after the step, from memory | by the aggregate, from the first-level cache |
| rows | 7 | two or three planes after their triggers, which is 2 MB in the storm | after the next tile |
| neighbours' faces | 3 | from memory. A received face was summed whole by the steps at its corners too | from memory, in a shorter loop. A corner is summed alone |
| a halo that is sent | | in its block, after it was cut | in its copy, which is in one piece |

A check now has a place in C order, and not only a plane. An aggregate that reads neighbours within a plane is still followed by whole planes.
A step that stops early sums the rest of its totals, since the sandbox keeps the cells that were made.

## What it gained

`perf` on `--nodes 3 --shares 3 --cycles 2`, on four cores of a very busy Zen 5, with no twins. That is 1.5e9 steps of a cell. For AVX2, the program's detection of AVX-512 was patched out,
because `STRATUS_VECTORS` changes only the kernel. Each figure is one run's, in seconds. The sliding fold, which did not change, took the same time within 1%.

| | AVX2, before | after | AVX-512, before | after |
|---|---|---|---|---|
| long runs: cells, rows and totals | 1.71 | 1.37 | 1.57 | 1.13 |
| short runs: the faces across x | 0.76 | 0.77 | 0.69 | 0.64 |
| the same, of halos that are sent | 0.14 | under 0.01 | 0.15 | under 0.01 |
| the index of rows, and the loops around all these | 0.33 | 0.43 | 0.29 | 0.42 |
| **all checks** | **2.94** | **2.57** | **2.70** | **2.19** |
| their share of the nodes' time | 3.6% | 3.0% | 4.4% | 3.8% |
| their share of the step threads | 5.4% | 4.8% | 7.6% | 6.5% |
| digest | 2.19 | 1.83 | 0.56 | 0.53 |

This processor has twice Zen 3's second-level cache. So the old cells were probably in the cache before, and this table cannot show the gain that the change was made for.
The changes to the checks were built together, and only the sent halos have a row of their own.

On a Zen 3 of 32 cores, one run of 9cf1cc31 with `--nodes 4 --shares 8` and no twins had **3.7% of the nodes' samples in the checks,** and 2.3% in the digest.
The samples include the loading, and 13% of them cleared new pages. Without those pages the checks took 4.2%, and 5.6% of the step threads. With twins, the share lies between those two by our count.
The build before this change was not profiled there.

## The digest

With AVX2 it costs nearly as much as all the checks. Its definition is stored, so only its instructions can change. These are ns a cell in C on the same machine, for a tile in the cache.

| vectors side by side | seven operations for a product | six, with `vpmulld` for the upper half |
|---|---|---|
| 2, as before | 1.52 | 1.34 |
| 4 | 1.39 | 1.24 |
| 8 | 1.25 | **1.14** |

**We had taken it for bound by its count of operations** ([8200](8200-the-step-is-bound-by-its-operations.md)). But a hash is one chain of 19 of them, and the processor does not look far enough ahead to overlap several.
In Rust, rows of 88 cells went from 1.22 to 1.03 ns, and rows of 35 from 1.23 to 1.14.

## What did not pay

- **Summing and storing the new cells in the digest's loop.** In C that added 0.2 ns to the digest, where the two separate passes take 0.3. It would tie the coder to the digest.
- **Twelve words of a face as a plain array.** The compiler kept the sums in scalar registers, and the faces took 1.36 s. They now have a vector type.
- **A shorter loop for the faces gained nothing.** A run takes about 11 ns either way, which is the wait for memory.

Not built, each for at most 0.5% of the job by our count:

- Prefetching the faces a row at a time from the digest's loop.
- A sum for each row of a face, so that a calm step checks only the third that its triggers read. Finding those rows would cost half of the gain.
- A compact copy of each face, which would take 7% more memory.

The rest of the profile showed nothing cheap. Clearing totals is already one store a vector, and takes 1.2% with the aggregate's other loops. The steps' copies take 2%.
First touches of pages take 3 to 6% of two cycles. Cutting, coding and decoding halos take under 2%.

## The copies of an assignment

The simulator had found that a bit which flipped in a copy with assigned values was committed. `flips.rs` now has that scenario, and `assigned-copies-are-not-checked.patch` undoes the fix.

## Against 7741e765

These are three runs of each build in turn, on a Zen 3 of 32 cores with AVX2. The new build is 9cf1cc31. The host was busy in the first two pairs, and quiet in the third.
To save time the limit was not run. Each answer had the rival's digest, or with 16 shares the reference's single iterations. AVX-512 was not measured.

| | 7741e765 | 9cf1cc31 | ratio in each pair | target |
|---|---|---|---|---|
| `--nodes 8 --cores 8`, processor s | 82.6, 67.9, 50.1 | 73.8, 54.8, 52.5 | 0.89, 0.81, **1.05** | 0.6 |
| `--nodes 4 --shares 16`, processor s | 600, 514, 407 | 317, 247, 255 | 0.53, 0.48, **0.63** | 0.45 |
| `--nodes 16 --cores 32`, processor s | 164, 91.8, 78.4 | 102, 76.5, 70.5 | 0.62, 0.83, 0.90 | |
| `--nodes 4 --shares 16`, cycle s | 40.7, 29.4, 23.0 | 21.8, 27.0, 17.7 | 0.54, 0.92, 0.77 | |

| | 7741e765's cycle, s | 9cf1cc31's cycle, s | its rival, s | ratio to the rival | target |
|---|---|---|---|---|---|
| `--nodes 8 --cores 8` | 13.6, 9.6, 6.8 | 10.7, 7.7, 7.1 | 7.9, 6.8, 5.3 | **1.36**, 1.13, 1.32 | 0.8 |
| `--nodes 16 --cores 32` | 12.6, 4.9, 3.4 | 6.8, 3.4, 3.0 | 6.6, 3.4, 2.9 | 1.02, 0.98, **1.06** | 0.8 |

**All four targets are missed.** The gain is that of having no twins, which 7741e765 chose for 95% of the cells of 16 shares. Where it chose none, the two builds take about as long.

## Random models

On 9d6bb1f9, with Python 3.11, 1,766 models for the fast path agreed with the reference on each of AVX-512, AVX2 and the portable vectors.
Of 560 ordinary models, 456 agreed, 54 were refused, and 49 failed everywhere. One more failed in both Python and the reference, but in a helper, which the judge counts as a defect. The generator now keeps that failure on its doubtful line.
