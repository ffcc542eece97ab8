# 1522. Exact sums, extremes and decimal quanta share the fold's loops

Status: current

**Problem.** A bare `Sum()` is what a newcomer writes, and it kept a trigger in the sandbox. A `Max` or a decimal quantum was a group
of one field on the fast path. In the sandbox, which the reference uses, one `Max` cost 7.8 times as much as none.

Seconds for the calm and the storm blocks, by the harness of [1520](1520-the-order-of-a-step.md). Each is a separate run; those
after the change met a higher load, so compare each with its column's first row.

| the storm model | before | after |
|---|---|---|
| as it is | 9.6 and 11.8 | 10.6 and 14.6 |
| with a `Max` | 12.1 and 13.5 | 12.7 and 15.3 |
| with a quantum of 1e-7 | 14.4 and 23.6 | 11.7 and 19.8 |
| with exact sums | 106 and 430 | 17.0 and 35.5 |

**Choice.** A group has up to four fields of one kind, and the kind is a const parameter of the same loops. Fixed totals of any kind
are cached, as floats if an int32 cannot hold them.

- **A decimal quantum** needs a correctly rounded division of each transition. One multiplication and two fused multiply-adds give it
  (Brisebarre, Muller and Raina 2004). That was also checked for every pair of significands of 5 to 13 bits. Their form with two
  operations needs a test of each divisor, and was not built.
- **An exact sum** is two floats, added by TwoSum, as in the sandbox ([381](381-exact-sums.md)). Splitting at fixed points would be
  cheaper, but a lone small weight needs its own scale.

| exact sums in the storm blocks | seconds |
|---|---|
| one spread at a time, spilling to long accumulators in a map | 70 |
| **sliding, two fields at a time, and spilling to a third float** | **35** |

**Wrong guess:** that spills are rare. A window that ends in a cube gives corner weights below 1e-15, so a crowded cell often
needs more than 106 bits. The map took a third of the time. Three floats are rounded at once by rounding to odd.

## A whole cycle

Processor seconds of `python -m bench --nodes 3 --shares 1` on three cores, with each specimen in place of the stock model, in turn.
The benchmark's judge knows only the stock answer. The variants' bits are checked against the sandbox, by the kernel's tests.

| model | three runs | worst ratio within a round |
|---|---|---|
| `storm` | 10.6, 11.3, 13.6 | |
| `storm_with_a_max` | 11.8, 11.3, 13.4 | 1.11 |
| `storm_with_decimal_quanta` | 11.5, 12.8, 12.0 | 1.13 |
| `storm_with_exact_sums` | 18.9, 21.9, 19.7 | 1.93 |

Of 2,269 random models, 2,136 took the fast path. Each was stepped at three densities under each instruction set, and all 34,276
steps that finished there had the sandbox's bits. Another 4,730 were handed to the sandbox, probably for their quantum of 2^-40.

## The sandbox

| cause | change | the reference, over one with only plain sums |
|---|---|---|
| The test for an absent extreme, in every row, was compiled to pieces of masks | It is made once for each strip of a spread | 7.8 to 1.4 |
| One exact field among five used a fifth of each vector, and a branch waited for all twelve additions | Such fields are added singly | with decimal quanta too, 13 to 2.6 |

A `min` beside a `max` in an aggregate also kept it in the sandbox: LLVM joins their conditions into a vector mask, with shifts and
32-bit halves that had no formula. They have one now.
