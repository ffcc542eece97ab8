# 956. Sparse noise was refused as a changed initial state

Status: current

Area: the client

## How it showed

A function with unseeded noise so sparse that most reads have none was refused with "was replaced", if any one read had some.
The rule that let noise through also mixed states. A load that was resumed by noise with the stored hash sent cells that it had not hashed.
An array that was rewritten all the time was taken for noise, and loaded.

## The cause

[819](819-a-source-that-changed-after-its-hash.md) judged a source after its hash was stored, from three reads of a slab. A first read that
differs from all later ones may be noise or a change, and by then neither could be loaded under that hash.

## The fix

The client that creates a simulation alone decides before it stores a hash. It reads a function or a lazy array until two passes agree.
If some slab changes twice first, the source is noise. Its hash is then a random number, so no later call can resume its load.

Every other load sends only cells that were hashed. A slab that differs is read up to 64 times: sparse noise soon gives the hashed
cells again, and a source that has changed never does. A piece that differs between two reads is cut from such slabs.
An array in memory is never noise.

## The test

In `test_initial_state.py`: `test_noise_so_sparse_that_one_read_has_it_is_loaded_as_it_was_hashed`,
`test_a_resumed_load_never_mixes_two_draws_of_noise` and `test_an_array_that_keeps_changing_is_not_taken_for_noise`.

## What it cost

The creating client reads a function or a lazy array five times, and not four. A refusal takes 64 reads of a slab.

Noise is still refused if two passes agree and then 64 reads do not. For independent reads, the chance is at most about 1 in 8,000
for each comparison, at the worst density. No number of reads makes it zero, since those reads are also what a changed source gives.
[964](964-noise-with-few-outcomes.md) deals with noise that has very few outcomes.
