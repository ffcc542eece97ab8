# 1302. A small source was lost if only unsampled rows had it

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

## How it showed

`(1e-12 if obs.kind == 72469 else 0) - 0.1 * cell.q` added nothing, with no error, if one row of 3,000 had that code. It was wider than the README said:
with `q` at a floor of 1e-12 in every row, a source of 1e-8 in one row was lost too.

## The cause

Nodes probed only a sample. They guessed what other rows might emit by giving the sampled ones other fields, and no set of guesses switches on every source.

## The fix

Steps probe every row that emits. Journal 1102 found two obstacles to that.

**One row's excuse hid the others' sources.** Each row now gives a `Finding`, and the findings have an order. The strongest decides:

| finding, strongest first | the sum is |
|---|---|
| a misfit, a switch or a pulse in the sample | legal, as before |
| a source in any row: no field of the state is a factor of its value | lost |
| a rate times a small field in the sample | legal at a floor or while it grows, as before |
| no excuse in the sample; or in any row a value that a sink would make large, although it does not come from the sink's field | lost |
| a silent sampled row that a front or a shower would make large | legal at a floor or while it grows, as before |
| no excuse outside the sample | lost |
| a rate times a small field outside the sample | legal at a floor or while it grows |
| a misfit, a switch or a pulse outside the sample | legal |

A maximum does not depend on the division, nor on how many blocks see a row. The probes with flags, far floats and 31 codes are gone.

**Every step paid, since the statistics had to be the same in every computation.** The findings are now advice for the first commit of an iteration, and
`Summary::agrees_with` leaves them out when two receipts, a replay or rebuilt blocks are compared. So a step skips every probe that cannot change the verdict: if its
own values are large, or if the ledger knows that the sum has been. It probes only the sample if it has no small value, or if the sample has an excuse. Cones probe nothing.
There is no second round and no new message.

## What was measured

3,420 runs of 12 iterations in the reference, before and after: 28 triggers, each at a point, interpolated and over a `nearby` loop, with five patterns of rates in 3,000 rows
and six initial states. The client's sample was off.

| | runs | stopped only before | stopped only now |
|---|---|---|---|
| triggers with no small source | 1,620 | 114 | 0 |
| triggers with a source of 1e-12 or 1e-8 in one row | 1,800 | 93 | 203 |

In all 93 the source's own row is a converged misfit: `s + a * (290 + 1e-7 - T)`, or `a * (s - q)` with `q` equal to `s`. Those are sound nudgings, towards `290 + 1e-7 + s / a` and towards `s`,
and journal 1303 lets such rows run.

A first version had no finding for silent rows. It stopped 186 sound runs, most of them a puff in the far tail of a shower, so that probe stays.

## The test

`test_a_small_source_is_found_in_whichever_rows_have_it` and `test_nodes_find_a_small_source_in_whichever_block_has_it`. The kernel's two tests of findings in every division.
Of the reference's eleven cases of a lost source, eight fail without the fix, and three guard sources that were caught before.
`two_receipts_for_a_block_may_differ_only_in_their_findings` and `test_blocks_that_had_findings_are_rebuilt_without_them` fail if findings are compared.

Six runs of a spread on a periodic grid, with 30,000 rows on five nodes, each went through two kills. The four sound ones had the bits of a stated quantum, also in an old commit.
The two with a source of 1e-12 in one row stopped in iteration 1.

## What it cost

Processor time for an iteration of 100,000 rows, on a busy machine. A sum pays only until it has had a large value, and a stated quantum never does.

| | before | after |
|---|---|---|
| large values | 4.9 ms | 4.5 ms |
| a converged misfit in a block with a sampled row | 5.4 ms | 5.4 ms |
| a washout with no rain | 10 ms | 8 ms |
| the same with rain in ten rows | 10 ms | 75 ms |
| a washout at its floor | 13 ms | 143 ms |
| the same, and half the rows have a slight rate times a large field | 6 to 8 ms | 1,500 to 1,900 ms |

A probe that runs out of turns takes over 2 ms, and that can now happen in every row.
A faulty processor that changes only a finding is not noticed. A run now stops if its sum has never been large and one row really has a small source, even if that is only the tail of a large one.

## What stays open

Each has a script. In each, a rule for the one model would decide its twin wrongly.

| what happens | its twin |
|---|---|
| `1e-9 * T / 290` in one row is lost beside a floor in the sample | drizzle of 1e-9 times a plume, while the plume's edge has reached real rain. That is sound |
| a source in one row is lost beside a converged misfit in the sample | a misfit with a slight weight in that row, which is legal beside a large one |
| a floor stops if the sampled rows have slight rates, and only another row has a real one | a slight rate times a small field in 2,999 rows, which one row must not excuse (journal 1102) |
