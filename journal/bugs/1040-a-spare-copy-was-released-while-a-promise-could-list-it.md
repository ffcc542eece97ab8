# 1040. A spare copy was released while a promise could still list it

Status: current

Area: copies and disks

**How it showed.** Seed 132009195 of the simulator: a node was listed for a piece of an initial state, and had released it. The other holders may give up copies beyond the third
on the strength of such a listing, so the piece could have had too few.

**Cause.** The piece was sent twice. The first upload was hedged, and left the node with a fourth copy that was not listed. The second upload listed it, but the node had been
cut off from the log by then. Then its disk failed to read the piece. A withdrawn record is released when the ledger has three other holders and does not list the node,
and the node's old replica said so. The seed's other faults had no part in it.

The same rule ran before each join, on sound records. There the replica was current, but a promise of the old incarnation could still reach the log before the join did.
A directed test showed that too. Late claims and receipts can list a node in the same way as uploads.

**Fix.** A node releases a spare copy only when no promise of it can reach the log. A join voids them all.

- A withdrawn record is not spare until the incarnation in which it was withdrawn has ended.
- A join leaves out the spare copies, and they are released after it.

The other places that release spare copies already waited for the node's claims and for the end of loading.

**Tests.** `an_unreadable_spare_copy_is_kept_by_a_node_that_has_not_heard_that_it_is_listed` and `a_spare_copy_is_kept_until_a_join_has_voided_the_promises_of_it`,
with the planted bugs `withdrawn-copy-released-on-an-old-ledger` and `spare-copy-released-before-the-join`. The seed is kept in `seeds.rs`.

**Cost.** Spare copies keep their pages until the node has joined. One that is the base of a chain is no longer listed as a fourth copy.
