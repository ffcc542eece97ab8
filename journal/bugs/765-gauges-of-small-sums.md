# 765. Nodes stop a run that would lose a steady source

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

Journal 774 and 775 change what a fork inherits, and what a gauge counts. [Journal 941](941-nodes-probe-small-values.md) judges the other sums too.

## How it showed

A source of 1e-8 added nothing, with no error, if another handle or an HTTP client sent it, or if it was on only in rows or
iterations that the client did not sample.

## The cause

Only the client judged a `Sum()`, from a sample of what it had sent itself. No block can judge one: a tiny weight at the rim of an
observation looks like a tiny source.

## The fix

A model asks for a *gauge* of a sum (`crates/kernel/src/gauge.rs`): three exact statistics, which the host computes on both paths.
They add up the values of 64 quanta or more, the smaller ones, and what rounding changes in those. So they do not depend on the
layout, and need no new message. The ledger judges them at each new commit, and the reference with the same function. The iteration
fails if the sum has never had a large value and rounding changes its values by over 1%. The error names a quantum.

The module is unchanged, and gauges are no part of a model's identity. A simulation of 0.2 has none, so it goes on as it did.

The compiler asks for a gauge of each `Sum()` whose values depend on neither the state nor the iteration (`compiler/sources.py`).
Conditions may depend on anything. The client's sample no longer looks at these sums.

## What was tried for the other sums, and failed

With a gauge on every `Sum()`, these sound models stopped in their first iteration:

| model | why its values were small |
|---|---|
| a Gaussian pulse in time | it began at 1.5e-11, and was to reach 1 |
| a rate times a field that rests at a floor of 1e-12 | the field was to become 1 in iteration 20 |
| nudging that starts from a converged state | the misfit was 5e-9, beside a state of 290 |
| one component of a misfit, along a level beam | the beam's component was a rounded zero of float32 |

A field that decays to zero passed, since its sum had been large. In the second model every value, for 20 iterations, is also that of
a model whose source is tiny for ever. So no rule that sees only the past can stop one and not the other, and a rule that waits
commits wrong cells. The right total is no way out either: it changes the bits of the storm (journal 764). These sums are left to the
client, which can try other states and later iterations, and that gap stays among the README's known issues.

## The test

`test_a_lost_source_from_another_handle_stops_a_cluster_as_it_does_the_reference`, `test_small_values_stay_legal_after_large_ones_and_in_a_fork`,
the last tests of `tests/model/test_small_sums.py`, and `gauges_of_small_values_do_not_depend_on_the_division_or_the_path`.

## What it cost

- Processor time of two nodes, with 400,000 observations on a busy machine: about 5% more for the storm, whose `weight` has a gauge.
  About 80% more for a `nearby` loop that is no spread and does little else (the specimen `bell`). A sum with a stated quantum costs nothing.
- Three more statistics in each commit for each gauge. Only the first 85 such sums get one, or fewer beside declared statistics.
- A model whose steady values are all tiny at first stops, even if a later batch would have had large ones. It needs a stated quantum,
  and a fork if it has begun: stating one does not remove the gauge from a simulation that exists.
- The reference knows nothing of the iterations before its `start`, so it can stop where a cluster has seen a large value.
