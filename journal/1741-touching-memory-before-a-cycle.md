# 1741. Touching memory before a cycle

Status: current

**Problem.** A node with eight shares and twins needs over 10 GB for its states. On the VMs of [1740](1740-one-batch-stage-by-stage.md),
a fresh gigabyte costs 2.5 processor seconds. In the first iterations, five of eight cores were in the kernel for 2 to 3 s.
That delays a forecast's first cycle, which was its slowest. It also delays every cycle before which a node has restarted:
that node was the last of each of the first six iterations, and added about 1.5 s.

One thread already touched memory during ingest. It never finished, and it held every free page until it was cancelled.

| option | result |
|---|---|
| Allocate all buffers, then touch and free each, on half of the threads | I/O threads took 0.3 cores, against 0.7. But 4.7 s were too few for all pages |
| The leader has a forecast prefetch for 10 s once it is loaded (f73b3840) | Not timed. Prefetching claims memory and throttles ordinary users, and two simulator scenarios failed |
| Each node touches its likely share by itself, when it joins and when a forecast is loaded | chosen, with the first on every thread |

The chosen way claims nothing, runs below ordinary steps, and takes at most half of the unused memory. It does not decode the state
or move blocks, as the second would have.

**This moves work out of the benchmark's clock, and removes none.** It helps only if a cycle begins before the idle node gives its pages
back, which takes 30 to 60 s. A node that turns out not to be a twin has touched twice what it needs.

## The question for separate machines

Only fresh VMs have such costly pages. On twelve of them, does this shorten a forecast day's first cycle, and those after a restart?

The touching took 4 to 5 s after loading. These are single runs on different machines, and the second also has longer windows and no backup steps.

| ms for iterations 2 to 5 | touching during ingest alone | chosen |
|---|---|---|
| the first cycle | 709, 756, 904, 526 | 407, 383, 366, 689 |
| a cycle after a restart | 390, 527, 759, 869 | 205, 275, 263, 248 |

Nodes still touched pages for up to 2 s of the first ingest, so the estimate of a share is a little low.
