# 944. The probes of small sums stopped sound models

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

## How it showed

A second reader of journal 941 wrote 27 models with a plain `Sum()`. Each ran for 60 iterations under 0.2 and in the reference, with the client's
sample and without it. None had other bits. Nine were stopped:

| model | now |
|---|---|
| a plume that diffuses towards 3,000 stations with washout | runs |
| a field at its floor, and rain at one of 3,000 stations | runs |
| a pulse from one of 3,000 stacks | runs |
| a logistic function of a temperature that rises towards its threshold | runs |
| a Gaussian function of the same | runs |
| a washout with `while t < 1: t *= 2` on the state | runs |
| a field at its floor, with `if obs.rain > 0.05` true at one of 3,000 stations | stops: a known issue |
| nudging from a converged state, with all but one of 3,000 observations flagged as missing | stops: the same issue |
| a field of 1e-9 that is nudged to 0 | stops, rightly: under 0.2 the field never moved |

The others were assimilation from a zero, a wrong and a converged state, nudging, decay to nothing, two other plumes, a floor, counts, a ratio to the
state, Newton's method, drag from rest, a pulse, daylight, 40 sums at once, and the storm with five default sums.

After the fix, all 27 also ran on four nodes through a kill, a new node and a drain. The 24 had the bits of 0.2, and the three stopped in the
same iteration as in the reference.

## The cause

1. A sampled row that emitted nothing gave no excuse. So a sum that only other rows emitted to had none.
2. No probe moved the state far enough to reach a smooth switch.
3. A probe that never returned, as this loop does with a state of zeros, failed the step. It did so even for a sum that had been large.

## The fix

1. A sampled row that emits nothing is tried with 1 for each of its floats that is 0. If it is then still small, but large with a raised state or in another
   iteration, it counts in the statistic `unsampled`, which is judged like `small_state`. One sampled row with a small value and no excuse outweighs all those.
   A small source in one row of many is still stopped at once, because the other rows are large with a rate of 1.
2. A value that a move of 0.1% changes by over 1% is tried with the state 6% higher and lower. If it is then large, and 1,024 times as large, it is legal.
   A small source with Arrhenius's law is not that steep, and is still stopped. The client's sample has the same rule.
3. A probe may take 2^18 turns of loops and calls of functions, and has emitted nothing if it needs more. A shorter limit on time would not do: a rebuilt
   block must have the statistics of its commit.

## What stays open

If a condition on the observation silences every sampled row, nodes see the same for a converged misfit in another row as for a lost source there.
Letting both run would lose that source silently, so both stop, with the error that names a quantum. Probing every row would tell them apart. It would be paid for
in every step, since a block cannot know that no other has a large value. [Journal 1102](1102-sources-that-few-rows-switch-on.md) tries it.

## Whether journal 941 should stay

Yes. It replaces a silent wrong answer with an error that names the remedy, and it changed no model's bits.

It changed two tests, and both are as strict as before. `test_the_sign_of_a_nan_cannot_be_seen` expected an answer that Python does not give on every processor, and now expects the error.
`test_a_source_that_the_default_quantum_would_lose_is_refused_before_it_starts` now forks to accept the rounding. That follows from the gauge being a
part of the simulation's definition, as it is for a steady sum. The error says so, the fork keeps the last commit, and a simulation that 0.2 began still resumes.

Without that fix, the seven cases of `test_nodes_stop_a_lost_source_that_reads_the_state_or_the_iteration` fail. `test_nodes_take_values_that_are_small_only_for_now`
passes, as it should, and its four cases fail with gauges that count no excuses.

## The test

`test_a_sound_model_has_the_bits_of_a_stated_quantum` and `test_nodes_take_a_sound_model_that_is_hard_to_probe`, whose cases all fail without the fix.
`test_silent_rows_and_a_steep_function_do_not_hide_a_lost_source` passes before and after it.

## What it cost

- One more statistic for each such sum, and more probes for a silent row. Journal 941 has the measurements.
- The known issue of values below 6e-11 is a little wider: the sampled rows that make a sum look like a rate times a field may now emit nothing themselves.
  Journal 947 mends a source that this lost.
- A trigger that always needs over 2^18 turns has no excuses, so it stops if its sum has never been large.
