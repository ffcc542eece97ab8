# 1314. Attacks on the probes of every row

Status: current

Area: the compiler

The attacks on [journal 1302](1302-every-observation-that-emits-is-probed.md) found the bugs of journal 1310, 1311 and 1312. These found nothing more:

| attack | result |
|---|---|
| 163 random runs on four and five nodes, with odd rows at the edges of blocks, on periodic grids and others, with forks, old commits and 56 kills | the bits, or the iteration of the stop, were always those of the reference. No node was blamed |
| four simulations of 0.2.0, opened and resumed by their scripts | the same bits |
| every use of a summary's statistics, read | only `replace` in the catalog compares findings, and it then skips a rewrite |
| 200,000 rows of a washout that reads the iteration, on four nodes | 11 and 130 times as slow as with a stated quantum, at a floor and with drizzle on a plume. No node logged a warning |
| 31 further triggers in 930 runs of the reference, before and after | besides those bugs, a weak pulse of 1e-12 stops up to two iterations later. And `rate * cos(pi / 2)` in a few rows beside a floor is now a source, and stops |
