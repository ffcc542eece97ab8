# 153. Learn each machine's speed in small steps, and keep it in the ledger

Status: current

**Problem.** Machines differ by tens of percent in a lasting way, and everybody keeps the pace of the slowest.
[Journal 76](076-what-to-believe.md) found that following every change of 15% moved two thirds of the state, and so
followed almost none.

**Decision.** Every 3 s a node's load gives two opinions. *By work:* the time that the median node would have needed,
over its own. *By load:* its present speed, scaled so that it would be as busy as the median node. The sample is the
median of those two and the present speed, so it moves only as far as both agree. The speed is the mean of the last ten
samples or so, and is logged when it has moved by 6%. A node that is 1.44 times out of balance forgets earlier samples.

## Which opinion

Simulated, 64 recorded machines, three calm cycles: `stratus-scale --nodes 64 --cycles 3 --seed N`, on e0c033b with the
costs of 0d2d0f4. The variants were one-line edits of the sample in `speeds.rs`.

| | seed 1, s | seed 2, s | mean, s | speeds logged |
|---|---|---|---|---|
| eight detectors | 57.1, 55.3, 52.4 | 65.3, 58.2, 52.6 | 56.8 | |
| by work alone | 61.0, 48.9, 51.6 | 63.7, 55.1, 50.6 | 55.1 | 339, 310 |
| by load alone | 60.0, 50.4, 53.2 | 56.2, 57.3, 54.5 | 55.3 | 405, 410 |
| **the median** | 57.3, 52.7, 49.7 | 56.7, 57.0, 49.3 | 53.8 | 241, 229 |
| the median, in steps of 4% | 57.7, 48.3, 47.8 | 56.3, 57.5, 48.6 | 52.7 | 259, 275 |

Cycles scatter by more than the last four rows differ, so this is weak evidence. We kept the median because each opinion
alone has a known way to fail, and a unit test shows each. All four began with five nodes wrongly at the lowest speed
([journal 152](152-one-measure-of-slowness.md)). On equal machines an earlier variant of the median made one plan a
cycle, and its nodes were idle for 11% of the time.

With the faster kernel and codec, and no false stragglers:

| | seed 1, s | seed 2, s | mean, s | cores idle in the slowest cycle |
|---|---|---|---|---|
| eight detectors (557741a) | 43.6, 40.8, 39.1 | 50.2, 49.4, 38.5 | 43.6 | 37, 43% |
| one measure (c9a03e7) | 42.6, 35.5, 38.1 | 44.6, 37.0, 38.4 | 39.4 | 36, 37% |

The slowest cycle is the first, in which the speeds are still being learned.

**Missed: a quarter of the time idle on 400 nodes.** The first cycle of a simulated forecast day (5c9d148, seed 1) took
61 s, with cores idle for 51% of the later iterations. Speeds were still falling at iteration 25, when a node was
killed. Later cycles were not simulated. In an earlier run no plan followed the new speeds for 14 s
([journal 141](141-what-limits-400-nodes.md)); this run did not repeat that, and we did not find its cause. The planner
itself leaves the busiest of 400 nodes 9% above the mean.

**Wrong guesses.**

- That a mean of ten samples would bring a straggler back soon enough. From a twentieth it had reached a half after 150
  iterations, because a small share has more overhead for its work. Hence the rule that forgets.
- That the time of answers measures a link. It includes the sender's queue, and made every link look 70% busy, which hid
  the processors. The estimate now falls at once and rises slowly.

**Kept: every planner mode.** One territory for small shares was worth 40% on 1,000 nodes
([journal 85](085-one-territory.md)). Speeds could replace the correction for costly regions
([journal 31](031-noisy-measurements.md)), but would then record a model's costs against a machine. Neither was measured again.
