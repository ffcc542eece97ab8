# 12. A model fails in every layout, or in none

Status: current

**Problem.** "Bit-identical to the reference" has to cover failure. The obvious check, an error when
an addition overflows, depends on order: +a +a -a overflows, and +a -a +a does not. A cluster would
then stop where the reference went on, or only after a rebalancing.

| option | why not |
|---|---|
| check each addition | depends on order |
| fail if the sum of absolute values overflows | independent of order, but a second lane for each field, and it refuses sums that fit |
| 128-bit totals | twice the memory traffic in the hottest loop |

**Choice.** A lane holds its sum modulo 2^64, and carries out of it are counted in a map beside it.
A total overflows if its final carry is not zero, which is a fact about the exact sum. Shards send
their carries along. The fast loops check nothing: each step starts with a headroom of 2^62, every
record spends a bound on what it can add to one lane, and only when that is gone are additions
checked one by one. A bound is about 2^30 in the storm, so that never happens there.

Likewise a value that is not finite is judged only by the block that holds its cell, and a statistic
only by the block that holds the observation's nearest cell. Which failure is *reported*, when there
are several, can depend on the layout. The iteration cannot.

`a_total_overflows_in_every_division_or_in_none` runs a thousand cases whose totals hover round the
limit, and insists on seeing both outcomes.

## NaN

Processors make NaNs with different bits, and wasmtime's cure costs a check after every operation.
Instead no NaN may leave a module: the host checks every emitted value and every new cell. Inside,
ordinary arithmetic can see those bits only through `copysign`, which the compiler replaces.

## Time

The limit is 5 s of processor time for one observation or one cell. A limit on a step, or on a call,
would depend on the size of the block. The clock is read only when a 250 ms tick interrupts the
module, and the thread that ticks is parked while no step runs.

## What is not promised

A compiled Python model has nowhere to keep anything: it has no mutable globals, and its arrays are
zeroed. A module written by hand can scribble in its own memory, and read that in a later step on the
same thread. Wiping it between steps would not make such a module pure, since it could do the same
between observations. It can spoil only its own simulation's answer.
