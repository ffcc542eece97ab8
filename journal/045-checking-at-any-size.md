# 45. A workload that can be made again in pieces, and a check that fits any size

Status: current

**Problem.** Every timed run must check its answer. At full size the state is 32 GB and a cycle's
observations 9.6 GB, no process may hold either, and the machines cost money while we check.

## The workload: an observation is a function of its number

Batches must be unsorted, so each spans the whole grid; the check needs one region, which spans every
batch. A seeded stream for each batch would mean making 300 million rows to check one window.

So a cycle's observations are numbered patch by patch (96 x 96 patches over the grid, and as many over
the disc, with multinomial counts), and each is a hash of its number. A batch is every n-th number,
shuffled. A region is a few runs of numbers. It cost 530 ns a row in NumPy on one core of a busy
32-core Xeon VM, which is about 10 s a cycle for each of the 16 clients at full size, off the clock.

The generator uses only + - * / and the square root, with its own polynomial sine and a sum of four
uniform numbers for noise. NumPy picks its sine and logarithm by processor, and one different last bit
in one observation would fail a right answer. Runs made on a cluster that included AMD EPYC machines
were checked on the Xeon. A test pins the bits.

## The check: the peers' kernel, on dependency cones

`stratus.reference` runs the same compiled model and fold as the nodes, so it cannot catch their
shared mistakes. The peers' Numba kernel has nothing in common with them, but takes 93 s for the
stand-in on one busy core. `bench/cone.py` runs it on 4 x 4 tiles in four colours, which never emit to
the same cell, so threads share one array of totals with no locks and no merging.

| check | wall time, on the busy 32-core VM |
|---|---|
| stand-in, every cell, 50 iterations | 11 s |
| full size, 32 x 32 columns on the storm's edge, 50 iterations | 76 s (216 core-seconds, 3.3 GB) |

The second is too much for a one-core machine that holds up 399 others. The run records only that
window's SHA-256, and `python -m bench.check` finishes the job anywhere.

**Single iterations need two consecutive commits.** Asking for iteration 49 after the cycle would make
the cluster replay 49 iterations, and would check the replay. Instead the benchmark asks for the
*newest* commit twice during the timed run, after its fault, until it gets two in a row. That never
recomputes. It does hold two leases and read about 15 MB while the clock runs, which counts against us.

## One program for one box and for many machines

Every machine runs the same program, and they exchange only values through rank 0 (`bench/crew.py`).
One box is a crew of one, so the mode that is expensive to run shares nearly all its code with the one
that is run every day. It needs no ssh, only whatever starts a command on each machine.

**A mistake.** The clock first stopped when a loop that waited for each commit in turn reached the
50th. On 200 nodes that loop's last intervals were 102, 78, 19, 18 and 56 ms, after a median of 436:
either commits came in a burst or the loop had fallen behind, and we could not tell which. The clock
now has a request of its own.
