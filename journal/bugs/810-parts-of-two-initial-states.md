# 810. Clients with two initial states committed a mix of them

Status: current

Area: the client

## How it showed

Part 0 of 2 loaded its share of one state, and part 1 its share of another. Both calls returned, and commit 0 was a state
that nobody had given. A random perturbation with no seed does this to every load in parts.

## The cause

A load in parts stored no hash. No check within the shares can help: a client that reads only its own share sends and
receives the same, whatever its state holds in the others. A sample finds only gross differences. Two clients without
`part` had the same flaw in a race, if their large functions agreed in the sample.

## The fix

One rule for every load: a client hashes all the cells before it sends any. The first stores the hash with the
definition, and each later one must match it. A sample is now used only when a script without `part` runs again after
the load has ended.

A load that 0.2.0 left unfinished may have no such hash. It is refused with `part`. One client finishes it, and sends the
loaded pieces again so that the ledger compares them.

## The test

`test_a_resumed_load_never_mixes_two_states`, `test_of_two_clients_that_begin_at_once_with_two_states_one_is_refused` and
`test_a_load_that_0_2_0_began_never_mixes_two_states`. The test that each cell is read once now counts the hash apart,
and requires one hash for each client.

## What it cost

Each client of a load in parts reads the whole state once, so only the uploads are shared. A function of over 64 MiB is
called twice for each cell, as a smaller one always was. The benchmark's state takes 1.2 s of one core for 20 million
cells, so about two minutes for two billion. The cycles do not change.
