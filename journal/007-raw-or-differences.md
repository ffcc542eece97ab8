# 7. Raw blocks, or differences?

Status: current

**Problem.** Flushing two raw copies takes longer than the arithmetic. A lossless difference from
the last iterations is far smaller ([20](020-predicting-cells.md)), but it has two prices. Coding
takes processor time. And a holder has only a chain of records, which it must decode before it can
take over a block or answer a reader. We expected differences to win the calm cycle, and to lose on
recovery and reads.

**Options.** *Differences*, and *raw*, in which no chain may grow (`STRATUS_VARIANT=raw` in commit
74ba733). [Entry 6](006-send-or-recompute.md) has the machines and the command.

## Calm

| cycle, s | differences | raw |
|---|---|---|
| one box, 16 nodes | **8.8, 8.0** | 9.0, 10.1 |
| one box, 200 nodes | 18.9, 20.7 | **17.8** |
| seven machines | **59.1** | 93.5 |
| slow link, 15 iterations | 226 | not run |

| | differences | raw |
|---|---|---|
| seven machines: copies; flushed, GB | 8.0; 14.2 | 29.4; 57.6 |
| mean node's steps, with coding, s | 15.7 | 14.6 |
| mean node's time with a flush under way, s | 14.2 | 27.6 |
| median iteration, s | 0.98 | 1.73 |
| 200 nodes: flushed, GB | 7.3 | 32.9 |
| median iteration, s | 0.31, 0.37 | 0.32 |
| slowest iteration, s | 1.5, 1.5 | 0.6 |
| nodes declared late | 10, 9 | 1 |

Coding adds about 7% to a step and removes three quarters of the bytes. On one box with a fast disk
that is nearly a tie: the median iterations on 16 nodes were 0.15 and 0.13 s against 0.14 and 0.14.
Raw's one run on 200 nodes was the fastest there. Its median iteration was no better; it had fewer
false verdicts and so fewer stalls, and we do not know why.

At 100 Mbit/s, raw copies alone would need 320 s for a cycle (80 MB a node, 50 times). That is
arithmetic, not a measurement.

## Recovery and reads

One cycle of `forecast-day` on one box with 16 nodes: a slow node, 40 readers, and the busiest node
killed and wiped at iteration 25 (`--scenario forecast-day --cycles 1`). Seeds 1 and 2.

| | differences | raw |
|---|---|---|
| cycle, s | **12.2, 10.0** | 27.4, 21.3 |
| slowest iteration, s | 0.43, 0.27 | 6.1, 4.0 |
| slowest of iterations 24 to 31, round the kill, s | 0.34, 0.22 | 1.5, 4.0 |
| median read, ms | 28, 26 | 485, 373 |
| slowest 1% of reads, s | 0.22, 0.21 | 3.5, 4.9 |
| reads that failed | 0 of 939 | 0 of 1,954 |
| mean node's time with a flush under way, s | 4.6, 3.6 | 21.3, 16.9 |

So the second half of the guess was wrong. With differences the kill costs at most about one
iteration, decoding included. With raw blocks a flush is under way nearly all the time even when
nothing goes wrong, so the disk has nothing to spare for a takeover, a repair or a reader. Those
16 nodes share one disk; we did not repeat this on separate machines.

## Decision

Differences. Raw remains what a block falls back to when it does not shrink, or when memory or disk
is too short for a chain.
