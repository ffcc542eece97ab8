# Random numbers are a function of the place

Status: current

## The problem

A stochastic model had to hash its cell's index by hand, and the usual 64-bit hashes did not compile.

## The generator

A number must not depend on the block, the node or the attempt, so the generator has no state: it is a function of a key
and a counter. Philox-4x32 has a key of 64 bits and a counter of 128, which is too few for a seed, a step, a place and a
count of draws. Philox-4x64 needs the high half of a product, which WebAssembly lacks. Threefry-2x64-20, from the same
paper, has 256 bits of input and uses only additions, rotations and exclusive ors. A test has its published answers.

The key holds the number of the substep, not of the iteration, so ten substeps draw what ten iterations draw.

## An observation's place

| key | why not |
|---|---|
| its position | particles that are released at one point would all move together |
| its batch's sequence and its row | sequences depend on the order in which concurrent batches arrive, and have gaps in forks. The same files would give different answers |
| **a hash of its values, and its row** | chosen. Only equal rows at the same row number of two batches share their numbers |

Only the sandbox knows a row's number, so a trigger that draws does not take the fast path.

## The seed

The seed is in the model's declaration and not in its module. So `fork(seed=)` needs no Python and no compilation, and
members share the module's file.

## Hashes by hand

A Python integer that has been masked to 64 bits gets an unsigned type, with logical shifts and unsigned comparisons.
Where a variable is signed on one path and unsigned on another, the compiler keeps both cases apart, as it does for a number
and `None`. Merging them into one type would have read -1 as 2^64 - 1.
