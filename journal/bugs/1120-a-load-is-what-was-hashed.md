# 1120. A biased coin passed for a function of its box

Status: current

Area: the client

## How it showed

A function gave zeros for the hashed slab, and ones for 65 reads of a piece. The ones were loaded under the hash of zeros, and a call with zeros
resumed the simulation (P41). A function that seeds a generator from its box also gave each cluster other cells than it gave the reference.

## The cause

[964](964-noise-with-few-outcomes.md) made an exception for a piece that repeats itself.

## The fix

There is no exception: a piece is sent only if it has the cells of the hashed slabs. The hash is computed as before.

A piece overlaps many slabs, so cutting each by itself would read a large state hundreds of times. All pieces that differ are cut in one more pass,
into a temporary file (`client/spool.py`), and are checked again as they are read from it. The reference asks a function for the same slabs.

0.2.0 loaded such a function piece by piece under the same hash. So a client that has cut a piece first sends every loaded piece again, and the ledger refuses one that differs.

## The test

In `test_initial_state.py`, each of which fails without the fix: `test_a_coin_that_always_falls_one_way_for_pieces_is_loaded_as_it_was_hashed`,
`test_a_function_of_its_box_gives_a_cluster_the_cells_that_it_gives_the_reference` and `test_pieces_that_0_2_0_read_alone_are_not_mixed_with_those_of_slabs`.

## What it cost

Nothing for a source that does not depend on its box. One that does gets other cells than in 0.2.0, takes temporary disk of the size of the client's share,
and is uploaded again when a load resumes. If that file would take half of the free space, each piece is cut by itself, which is slow.
A load of it that 0.2.0 left unfinished is refused, and must be deleted.
