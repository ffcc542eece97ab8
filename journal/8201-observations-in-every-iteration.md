# 8201. Observations that arrive in every iteration

Status: current. It continues [144](144-totals-that-do-not-depend-on-the-state.md).

**Problem.** A radar delivers a fiftieth of a cycle's rows in each iteration. The live rows are the same as with whole cycles, but the nodes took 1.6 to 1.9
times the processor time. The aim was 1.2. **It was missed: the kernel takes 1.2 to 1.3 times, and the whole job 1.6 to 1.7.**

Two causes were in the kernel. Each of 50 cohorts was triggered by itself, and was too sparse for the sliding fold. And the cached weights were
lost whenever a cohort came or went, so every step was a first step, which costs 1.3 to 1.7 times a later one.

## Merging

| option | cost | verdict |
|---|---|---|
| A merged copy of the rows, edited in each iteration | twice the rows' memory, and a copy of all of them in each step | not built |
| The radix sort that sorts a cohort, in each step | counted: 18 ns a row | not built |
| **Each step sorts the rows' addresses by counting** | 12 bytes for each row of a plane, or of a sparse block | built |

The trigger now reads each row through its address, so a partial column is no longer copied. That costs nothing measurable with one set.
A dense block is sorted a plane at a time, by cell. A sparse one is sorted whole, by row, since a plane has only two rows of each cohort.

## Fixed totals by difference

Rounded sums are integers, so adding the new cohort's transitions and subtracting the expired one's gives the bits of a whole fold. The cache moved from the oldest
set to the newest, and keeps the rows of small sets so that it can subtract them. With whole cycles it keeps none. `Min`, `Max` and exact sums are still folded anew.

The changed rows are scattered straight into the cached totals. Folding them through the ring would have visited every cell twice.
The first version took 800 ns for each changed row of a calm block, because each of its 25 lines missed the cache in turn. Prefetching them first made that 330.

## Results

`--example cycle -- storm 8 calm 50`, against one set, both at the same time on one core of a busy Ice Lake Xeon. Seconds for 50 iterations.

| | one set | 50 sets | ratio |
|---|---|---|---|
| calm, first version | 13.7 | 17.6 | 1.28 |
| calm, with the prefetches | 14.4 | 17.0 | 1.18 |
| storm | 18.9 | 24.9 | 1.32 |

Of the storm's steady step, the merge is 10% and the difference 6%. A second version of the merge, with one pass over each set's index and no unpredictable branch, gained only 3%.

The whole job ran on four nodes with half a share, on four cores of the same machine. These are the second cycle's figures.

| processor seconds | whole cycles | steady |
|---|---|---|
| all | 9.4 | 16.1 |
| trigger and aggregate | 4.1 | 4.8 |
| the rest of the steps, mostly encoding | 1.5 | 3.0 |
| the protocol's thread | 2.5 | 4.8 |
| consensus and its log | 0.3 | 1.6 |
| writing | 0.3 | 0.7 |
| MB flushed | 496 | 1,559 |

**Our wrong guess was that equal arithmetic means equal cost.** With fixed observations a cell converges smoothly, and its earlier values predict it. New observations in each iteration
are new information, so records and halos are three times as large. Each batch also adds entries to the log, and a request for rows from each node.
Of the 6.7 s that remain, 0.7 are the kernel's. Twins send no records, so the ratio should be lower where links are slow. That was not measured.
