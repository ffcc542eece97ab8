# 144. Caching the total weight would save about 2%, so it is not built

Status: replaced by 250

**Question.** The storm's total weight depends only on where the observations are, yet it is folded in
each of 50 iterations. The C yardstick folds it once, and gains 20% of its trigger with AVX2. Should the
compiler find such fields, and the node keep their totals?

**Method.** Before building it, measure the most that it could gain: the storm with its `weight` field
deleted, which is a cache that costs nothing. Milliseconds a step, measured as in
[143](143-folding-spreads-together.md), after that change and [147](147-interpolating-in-the-host.md).

| block | AVX-512: five fields, four | AVX2: five fields, four |
|---|---|---|
| 12 x 16 x 46, 6 observations a cell | 6.44, 5.82 | 7.75, 6.99 |
| 16^3 in the storm | 5.37, 4.98 | 6.10, 5.61 |
| the calm, 20 x 90 x 70 | 1.66, 1.65 | 1.94, 1.87 |
| the same with no observations | 0.81, 0.90 | 0.81, 0.92 |

The last row shows that the four-field model's aggregate was a little slower, so the calm's gain is
the difference of the last two rows.

| for a stand-in cycle, estimated from those | processor seconds |
|---|---|
| saved on 120 million observation steps in the storm, at 12 to 14 ns | 1.4 to 1.7 |
| saved on 30 million in the calm, at 27 to 48 ns | 0.8 to 1.4 |
| spent on reading 8 bytes for each of 1,000 million cell steps, at 5 to 10 GB/s | 0.8 to 1.6 |

In the calm it about breaks even, and takes 40 MB a node at real load. Kept only for dense blocks it
would save at most 1.7 s, about 2% of the 75 to 85 that a cycle took.

The gain is smaller than the yardstick's because the fifth field is now cheap. In a group it costs three
operations a vector and shares its weights. In the yardstick it would spoil a vector of exactly four fields.

**Choice.** Not built. The cache would belong to one region and one set of batches, so a new batch, an
expired batch, a new plan or a step on another node would each lose it. Shards would have to agree on
who adds it. And the compiler would need a new proof, over control flow too, whose failure is a wrong
answer. That is a lot of mechanism for 2%. Since only the bound was measured, there is no commit to return to.

Look again if models appear in which most fields do not depend on the state.
