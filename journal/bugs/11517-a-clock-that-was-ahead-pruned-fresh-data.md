# 11517. A client's clock that was ahead pruned fresh data

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** `stratus archive prune --older-than 30d` ran on a host whose clock was a year ahead. It removed commits that were seconds old, and a simulation that had just been deleted. `verify --newer-than` would skip recent files in the same way.

**Cause.** The client turned the age into a time by its own clock, and the node accepted any time.

**Fix.** The client sends the age too. The node prunes only what is that old by the client's clock, its own and the store's, allowing a minute between them. `verify` heeds the first two, since it may have no right to write.

**Test.** `test_a_client_whose_clock_is_ahead_prunes_nothing_early_and_verifies_all`.
