# 5720. The service refused its own simulation after a run by hand

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.

**How it showed.** A file was taken back with `restore --at`, and the operator ran its cycle by hand. The service then said that this was another simulation.

**Cause.** It required the published digest at the newest commit, even after such a restore.

**Fix.** After a restore to a chosen commit, the identity and the origin decide. Every cycle back to the last that agrees is published again. See also 5305.

**Test.** `test_cycles_that_were_repeated_by_hand_without_a_file_are_published_again`.

**Cost.** A simulation that is run by hand, with other inputs, after a return to a backup is still refused. Nothing tells it from an abandoned history.
