# 5720. The service refused its own simulation after a run by hand

Status: current

**Who found it.** An outside test of the operator's tools.

**How it showed.** A file was taken back with `restore --at`, and the operator ran its cycle by hand. The service then said that this was another simulation.

**Cause.** It required the published digest at the newest commit. Only the shared identities of storage format 9 need that check.

**Fix.** The identity and the origin decide, unless the identity is such a one and no commit was ever chosen in a restore. Every cycle back to the last that agrees is published again.

**Test.** `test_cycles_that_were_repeated_by_hand_without_a_file_are_published_again`.

**Cost.** A simulation of format 9 that is run by hand after a return to a backup is still refused, since nothing tells it from another cluster's with the same first guess.
