# 875. A disk that moves beside a lost one leaves no machine behind

Status: replaced by 1000

Area: voters and members

This fix could end a cluster, and [1000](1000-a-new-disk-ended-another-machine.md) has undone it.

**How it showed.** Seed 97001109 ([842](842-two-seeds-that-still-fail.md)): four machines had four voters, and a fifth was listed as down for good.

**Cause.** When a disk moves to a machine whose node is down, the ledger guesses that the two have exchanged labels, and keeps the one that is down under the label that became free.
Only that node's own disk could correct the guess, and it had been emptied.

**Fix.** A new disk that joins on a machine replaces the members that were down there when they were relabelled, as it would have done before. The ledger finds them through its list of departed members,
so after 64 further departures `stratus remove` is needed.

**Test.** `a_disk_that_moves_beside_a_lost_one_leaves_no_machine_behind` replaces the known issue.

**Cost.** If two machines really exchange labels, and a new node is started on the first to return while the other is still down, the other does not count until it returns.
