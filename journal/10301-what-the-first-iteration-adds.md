# 10301. What the first iteration adds, and what steady observations add

Status: measured, and nothing built. It continues [9001](9001-fifty-machines-again.md) and [8201](8201-observations-in-every-iteration.md).

## The first iteration

**Problem.** On 50 machines the first commit came 2.9 s after the last acknowledgment, where later commits are 0.4 to 0.5 s apart. We hoped to move 2 s of that into ingest, whose cores are 60% idle.

**That was a wrong guess, because most of those seconds are not lost.** Cores were 88% busy, and nodes work ahead while the first records are flushed and copied.
The first 25 iterations ended 12.9 s after the last acknowledgment. The other 25, with their lost node, took 12.0 s.

So we counted the work itself, with `perf`, in the second cycle of one run of `bench --nodes 4 --shares 4 --link-mb-s 30`. It had four cores of a busy Zen 5, the kernel used AVX2, and 94% of the cells were computed twice.
The first column includes some work ahead, so the differences are upper bounds.

| processor ms of all nodes | from the last acknowledgment to the fifth commit | five later iterations | difference |
|---|---|---|---|
| sorting, and the last rows | 260 | 10 | 250 |
| the kernel's loops, which first fold the fixed totals too | 2,310 | 2,120 | 190 |
| coding records, which are wider | 760 | 660 | 100 |
| the rest of the steps | 1,390 | 1,230 | 160 |
| the protocol's thread | 820 | 670 | 150 |
| writing and the log | 290 | 200 | 90 |
| **all** | 5,830 | 4,890 | **940** |

**A cycle's start costs one iteration more, which is 2% of its steps.** Only the first two rows could be done during ingest, by sorting the early rows and folding their fixed totals, and then adding the late rows to both.
That is under half an iteration, or about 0.2 s of 30 on those machines, for a second way to fill a block's rows. It was not built.

**Fetching the dense blocks' rows only after ingest** was counted. They are two thirds of the fetched rows, and nodes could meanwhile work ahead on sparse blocks.
Ingest would end up to 0.7 s sooner, and 0.3 s of the tunnels' processor time would move into the steps. But the first commit would come later,
and the starved client that ends ingest would gain little ([9300](9300-what-the-last-client-waits-for.md)). Only many machines could settle that, and it was not built.

## Observations in every iteration

Eight nodes with one share took 26.0 processor seconds a cycle, against 15.9 with whole cycles. That is **1.63 times, and the target of 1.2 is still missed.** It was one run of each, on four cores of a busy Zen 5 with AVX-512.

| the 10 s that are added | s |
|---|---|
| the protocol's thread, of which 1.0 in the system, 0.5 in copying and encrypting, and no other function over 0.15 | 3.6 |
| consensus and its log, for a batch and a call of `run` in each iteration | 1.6 |
| coding records | 1.2 |
| the kernel's loops, with the fixed totals' differences | 1.1 |
| writing | 0.6 |
| merging the sets' rows | 0.6 |
| checking 50 sets of rows, a plane at a time | 0.4 |
| the rest | 1.0 |

The target allows 3.2 s. Coding, writing and sending records that are three times as large take about that much by themselves, and new observations are new information.
Checking small sets in larger strides would be the cheapest change, and would give 1.61.
