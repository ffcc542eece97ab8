# 964. Noise with few outcomes was loaded under the hash of another draw

Status: current, but its exception is removed by [1120](1120-a-load-is-what-was-hashed.md)

Area: the client

## How it showed

A function that tosses one coin for each call gave zeros for the slabs, and ones twice for a piece. The ones were loaded under the hash of zeros.
A later call with zeros could then finish the load, or resume the simulation, with no conflict. That breaks P41.

## The cause

A piece was compared only with a second read of itself ([956](956-sparse-noise-in-an-initial-state.md)). It could differ from the slabs,
because a function may seed its generator from its box.

## The fix

The pass that compares the slabs also hashes the cells of each piece in them, and a piece must have that hash. The one exception is a function
that gives the same other cells for the first such piece in 65 reads of 65. It depends on its box, and is loaded as before.

## The test

`test_noise_with_two_outcomes_is_not_taken_for_a_function_of_its_box` and `test_the_pieces_of_a_steady_source_are_not_cut_from_slabs`.

## What it cost

The cells are hashed once more, and not read more. A function that depends on its box is read 64 more times for one piece.
A coin can still pass for one: it must fall one way for three reads of the slab, and the other way for 65 of the piece. For the worst bias
the chance is under 1 in 200,000. No number of reads makes it zero, since a function of its box gives those same reads.

## What breaks no promise

- **Sparse noise is refused about once in 8,000 comparisons, at worst.** P69 allows a refusal, no cell that was not hashed is loaded,
  and the error says to seed the generator. A source that really changed gives the same reads, and must be refused.
- **A script with one seeded generator for all calls cannot give `initial` again.** Its cells depend on the order of the threads' calls, so
  it is another state each time. The code of 0.2.0 refuses it too, since it makes one more call when it creates than when it resumes.
