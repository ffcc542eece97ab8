# 840. What the fixes cost in time and memory

Status: current

Area: checks and costs

The stand-in ran on 0.2.0 (9c3e70b) and on the fixed code in turn, three times each, on a 32-core EPYC machine that ran nothing else.
Nothing was tuned. Every answer was right.

```sh
make bench ARGS="--nodes 16 --size stand-in --scenario calm --retention 100 --seed 7 --limit skip --check windows"
```

Each cell has the median, and then the range. The 16 nodes ran a94cc37c, and the 1,000 ran fd17b757.

| | 0.2.0 | fixed |
|---|---|---|
| 16 nodes, calm: a cycle, s | 3.80 (3.70 to 3.85) | 3.75 (3.73 to 4.00) |
| processor time, s | 90 (88 to 92) | 90 (90 to 96) |
| a node's peak memory, MB | 323 (321 to 340) | 328 (327 to 347) |
| 16 nodes, forecast day: the slowest cycle, s | 5.17 (4.99 to 5.41) | 5.11 (5.09 to 5.89) |
| processor time, s | 92 (88 to 98) | 95 (94 to 128) |
| a node's peak memory, MB | 426 (417 to 447) | 435 (431 to 453) |
| 1,000 nodes, calm: a cycle, s | 25.1 (23.2 to 25.4) | 22.8 (22.4 to 27.8) |
| processor time, s | 635 (621 to 687) | 698 (678 to 766) |
| a node's peak memory, MB | 85 (84 to 105) | 91 (82 to 93) |

On 16 nodes every median of the fixed code is within the range of 0.2.0. An earlier comparison, of 8b0bba22, showed a cost: 3.89 s against
3.53 s calm, and 5.14 s against 4.61 s on a forecast day. So the cost is between nothing and about 11%, and three runs cannot say more.

On 1,000 nodes the processor time is about 10% higher. The times of those cycles cannot be compared, because the host kept the processors of
0.2.0's runs waiting about twice as long.

The 16 nodes were timed again in the same way on bdc8e03f, after all but one of the fixes to the nodes ([1011](1011-a-learner-with-the-newest-log.md)).

| | 0.2.0 | fixed |
|---|---|---|
| calm: a cycle, s | 3.88 (3.53 to 3.89) | 4.00 (3.54 to 4.04) |
| processor time, s | 91 (84 to 91) | 94 (86 to 97) |
| a node's peak memory, MB | 334 (333 to 340) | 334 (326 to 342) |
| forecast day: the slowest cycle, s | 4.64 (4.56 to 4.73) | 5.21 (4.85 to 5.81) |
| processor time, s | 90 (89 to 92) | 95 (93 to 99) |
| a node's peak memory, MB | 443 (435 to 457) | 440 (422 to 472) |

A calm cycle is about 3% slower, which is less than the spread. A forecast day's is about 12% slower, and the ranges do not overlap. In the slowest run of the fixed code
the host kept the processors waiting four times as long as in any other. The disks hold 4 to 6% more. The storm states its quantum, so the cost of a plain `Sum()` is not in these figures.

They were timed once more on 2db7ca41, after the last fix to the nodes.

| | 0.2.0 | fixed |
|---|---|---|
| calm: a cycle, s | 3.77 (3.61 to 3.79) | 3.91 (3.83 to 3.93) |
| processor time, s | 90 (87 to 90) | 93 (91 to 94) |
| a node's peak memory, MB | 333 (322 to 337) | 346 (339 to 368) |
| forecast day: the slowest cycle, s | 4.78 (4.72 to 4.90) | 5.41 (5.00 to 5.97) |
| processor time, s | 91 (91 to 93) | 101 (94 to 105) |
| a node's peak memory, MB | 448 (437 to 455) | 443 (438 to 472) |

A calm cycle is about 4% slower, and a forecast day's about 13%. Neither pair of ranges overlaps. The host again kept the processors waiting longest in the slowest run.

Nothing was measured on separate machines. Costs in availability are in each bug's entry, and [854](854-the-limits-of-0-2-0.md) lists the new refusals and waits.
