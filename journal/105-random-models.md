# 105. Random models, in which an error counts only where the generator expected one

Status: current

**Problem.** The compiler's tests were written by people who knew what it did. About 25 constructs
differed from plain Python, and three made a cluster differ from the reference. The rule is now
"Python's answer, or a `ModelError` that names the line", and a compiler that refuses everything obeys it.

**Decision.** `tests/random_models` writes a script from a seed, and compares plain Python, the
reference and a cluster of four nodes, value for value.

## Choices

- **Each template is ordinary or doubtful.** An ordinary one must compile and agree. A doubtful one is
  a known gap between Numba and Python, or a place where Python raises. An error passes only if it
  cites a doubtful line. That statement is then deleted and the model is judged again, so a refusal
  hides nothing else. The refused share is bounded too.
- **Doubtful statements take turns,** in every fourth seed. Drawn at random in 30% of models, the
  refused share of three runs of about 120 was 14.5%, 15.5% and 17.9%, too noisy for a tight bound.
- **No tolerance.** Functions whose last bit differs between libraries go through `coarse`, which keeps
  six bits after the point. All else must be equal, so a rearranged interpolation is caught. Only the
  sign of a zero may differ from Python's.
- **A script, not a Hypothesis strategy.** A compilation costs about 7 s of a core, and Hypothesis's
  shrinker makes hundreds of attempts. A script runs by itself, and can be judged under another Python.
  The shrinker edits the text, largest statements first, within a time limit.
- **The cross-check (journal 104) is on for the cluster's run,** so a false alarm is a defect.

## What it found

Every defect was a valid model refused, or an error with no line. The compiler had just been restricted
to a subset, and no wrong answer came up.

| defect | Python |
|---|---|
| every comprehension with an `if` was refused | 3.12 and 3.13 only |
| `emit(*cell, t=a if b else c)` lost the name `t` | seen on 3.12 |
| `emit.spread` refused to leave out an `Ordered` field | all |
| `(1, 0.5)[n]` was refused | all |
| the truth value of a number that may be `None` was refused | all |
| a table that cannot be compiled in gave an error with no line | all |
| so did a variable that only a dead branch assigns | all |

The first would have passed every test under 3.11, which is why the soak uses each installed version.

One template was withdrawn. `sum([1e16, x, -1e16])` gives `x` since Python 3.12, which compensates, and
not before. The order of a sum is now among the exceptions in docs/models.md.

## Planted bugs

`make planted` has six in the compiler. Starting from seed 0, each was caught by:

| bug | seed |
|---|---|
| a skipped cell keeps a stale value | 0 |
| a negative power is accepted (with that statement in every model) | 0 |
| a long loop is refused | 2 |
| the halo is too narrow | 4 |
| skipped turns lose a variable | 12 |
| interpolation is rearranged, changing the last bit | 24 |

We expected the narrow halo and the skipped turns to need the cluster, but the reference showed both.
So a test makes the cluster drop an observation, to show that the third comparison can fail.

## The first long run

Nine processes for 23 minutes on a busy 32-core Xeon VM, which was time for 1,437 of the 2,000:

| Python | first seed | models | agreed | refused | failed everywhere | defects |
|---|---|---|---|---|---|---|
| 3.11.7 | 20000 | 442 | 362 | 54 | 22 | 4 |
| 3.12.1 | 21000 | 499 | 406 | 61 | 30 | 2 |
| 3.13.0 | 22000 | 496 | 407 | 55 | 31 | 3 |

So 12.6% of the models that Python can run were refused, and the bound is 17%. The nine defects were
the mixed tuple (six), the truth of `None` (two) and the dead branch (one). After the first and the
last were fixed, 213 more models from seed 30000 had no defect. To repeat it: `make random-models`.
