# 941. Nodes tell a small source from a value that is small only for now

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

[Journal 944](944-probes-stopped-sound-models.md) adds two excuses, for sound models that this fix stopped.

## How it showed

`emit(i, q=obs.rate / state[i].density)` with a rate of 1e-8 added nothing, with no error, if another handle or an HTTP client sent the
observations. Even the model's own handle missed it beside a large sum that read the state, and missed `obs.rate * state.iteration`,
and a rate times a mixing ratio of 1e-8.

## The cause

Nodes judged only the sums whose values depend on the observation alone. The size of any other value does not say whether it is lost:
judging by size stopped four sound models (journal 765).

## The fix

Every `Sum()` with no stated quantum has a gauge. What tells the models apart is how a value responds to a change, so the kernel tries
that (`crates/kernel/src/wasm/excuses.rs`). It triggers a sampled observation again, and if a value is small, once more for each question:

| excuse | the question | the sound model of journal 765 |
|---|---|---|
| `misfit` | is it large, or 16 times as large, with each value of the state moved by its own share, up to 0.1%? | nudging from a converged state |
| `misfit` | is it a fixed multiple of a large sum in every state that is tried, and not zero in a state of zeros? | a level beam |
| `pulse` | is it large in an earlier iteration, within 64, or later and faster than in proportion to time? | a Gaussian pulse |
| `small_state` | is it large with the state's small fields raised to 1, and not small with a state of zeros? | a field at its floor |

The gauge counts the observations with each excuse, as statistics. The ledger and the reference fail an iteration that would lose a sum, unless
some observation has an excuse in that iteration. `small_state` holds only while the total grows by 1% in each iteration, as it does ahead of a
front, or while the values average less than 2^-10 quanta.

A row is sampled by its number in its batch: about 30 of 3,000, and 50 of a million. The block that holds its nearest cell probes it over its whole
reach, always in the sandbox. So the counts depend on neither the layout nor the path, and a rebuilt block has the same ones. There is no new
message, and the module is unchanged.

## What cannot be fixed

Take a washout, `-rate * q`, where `q` is 1e-12. In one simulation that is a floor, and another source makes `q` 1 in iteration 20. In the other
it is a real mixing ratio, and that source never comes. They have the same module, state and batches for 19 iterations, so any rule stops both or neither.
The first is common and sound, so values of this form below 6e-11 stay legal, and the second is among the README's known issues.
Likewise the first iteration of a field that stays at 1e-8 is that of a front's arrival. It is committed, and the second fails.
The other sound models have such twins too: a run that ends before its pulse has grown, and a source that is a fixed multiple of a large misfit.
docs/models.md lists each as legal.

## The test

`tests/model/test_small_sums.py`, which now runs each case with the client's sample and without it.
`test_nodes_stop_a_lost_source_that_reads_the_state_or_the_iteration` and `test_nodes_take_values_that_are_small_only_for_now` on a cluster.
`excuses_for_small_values_are_counted_once_in_every_division` in the kernel.

## What it cost

- Each such sum has a gauge's cost (journal 765), and eight or nine statistics in each commit, which count towards `ledger_bytes`. Of more than 28 such sums in one model, the last may get none.
  Each step triggers the sampled rows once more, and up to 100 times more if they are small.
- The storm states the default quantum for its misfits, so it has the same bits and no new cost.
- A sound run stops, with the error that names a quantum, if its sum has never been large and no sampled row has an excuse, or if a front stalls
  while all its values are between 6e-11 and 4e-6. A table that is divided into other batches has another sample.
- A reference with a `start` and earlier batches takes a small field for one that has decayed, and does not stop for it.
- To accept the rounding, a simulation that exists now needs a fork, as it does for a steady sum. One that 0.2 began has no gauges.

Processor time for one iteration of the reference with 100,000 observations, on a busy machine, after journal 944:

| model | quanta stated | `Sum()` |
|---|---|---|
| the storm, with five default sums | 76 ms | 82 ms |
| a `nearby` loop in one dimension, with a misfit and a weight | 7.3 ms | 11.1 ms |
| a washout at its floor | 3.3 ms | 5.6 ms |
| the same in 100 batches, which have more sampled rows | 4.7 ms | 12.6 ms |
| the same with no rain | 4.8 ms | 11.2 ms |
| a washout whose `while` loop never ends in a probe | 3.6 ms | 138 ms |

The quota charges a retained commit 128 bytes, 16 for each statistic, and a fiftieth of an anchor's 4,096. So the default 16 MiB hold these many,
by calculation. That matters only with a long `retention`.

| model | statistics | bytes for each commit | commits |
|---|---|---|---|
| no gauge | 0 | 210 | 79,900 |
| the storm under 0.2 | 3 | 258 | 65,000 |
| the storm now, or one sum that reads the state | 8 | 338 | 49,600 |
| a misfit and a weight | 13 | 418 | 40,100 |
| the storm, with five default sums | 40 | 850 | 19,700 |
| the most that a model can have | 256 | 4,306 | 3,900 |
