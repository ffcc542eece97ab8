# 329. What the sweeps found after the voters changed

Status: current

**A declaration of loss was cancelled by hearsay** (4 of 10,000 consensus seeds, such as 530691). The lost voter had been the leader.
The survivor was elected, and called a follower that it had not yet admitted. That follower now counted itself as led, but its vote
still named the old leader, so it reported the old leader's address. The survivor took this for a sighting of the lost voter, lost its
quorum and stepped down. While a declaration needed a restart of every voter, no follower remembered that address.
A follower now names a leader only if its vote is of the term that it last heard.

**A replay was preempted for ever** (simulator seed 975300177, one in about 10,000). A run's need for memory was estimated from the rows of
its last open iteration. The replay was admitted, opened two iterations, came within reach of a batch, no longer fitted, and was
restarted, every 2 ms. The estimate now covers the widest window, whatever is open. Our first guess was the run's new plan, which
also changes the estimate. So a preempted run keeps its plan too, though no seed has shown that loop.

**Two more cases of replacing voters** ([331](331-a-machine-never-gains-a-second-vote.md)), both after swaps of addresses. A recruit had taken the address
of its machine's silent voter, so the ledger had forgotten that voter, and it was kept in preference to another silent one (seed
995300612). The voter at a recruit's address is now the last to be kept. And one recruit could replace two voters, one by its
machine and one by a stale address, which left four of five (seed 975301134). Such a step now waits for another recruit.

**A wrong commit that was the injector's doing** (simulator seed 1005301170). A paused, faulty machine finished its steps of iteration 5
just after 5 had committed. Requests for those blocks, as halos of iteration 6, were already waiting in its queue, so wrong cells
entered a first computation. No rule can prevent that, since the asker may not yet know of the commit, and the guarantees trust the
inputs of a first computation ([332](332-a-block-counts-only-if-it-was-compared.md)). The fault meant to exclude it, but cut only the
machine's incoming links. It now cuts the outgoing ones too, if a later iteration is open. Its wrong blocks are still stored and offered at its restart.
