# 836. A review of the test of loads in parts

Status: current

Area: the client

`test_several_clients_load_parts_of_a_function_at_once`, as [832](832-review-of-changed-client-tests.md) left it, was compared with that of 0.2.0.

Its check of the bits is unchanged. "Each cell is read once" cannot hold: a client must hash the whole state to know that
the others have the same, and must read again to know that its source has not changed. So the test was rightly replaced.

It was not as strict as it could be. It ignored any number of reads of up to four cells a side, where 0.2.0 ignored only single
cells. It also added up the pieces' sizes, so an overlap could hide a gap, and two clients could each read a piece once.

It now accounts for every read. Each client reads at most one single cell, each sample once, the slab twice and its own pieces twice.
The pieces cover each cell exactly once.
