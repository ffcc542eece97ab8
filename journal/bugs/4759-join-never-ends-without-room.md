# 4759. A join never ends if a batch does not fit on the new disks, and then no later machine's does

Status: current

Area: voters and members

**Who found it.** An outside check of a fix.

**Harm:** crash or hang (health stays 503, so `add_node`, `LocalNode.wait` and any rollout that waits for health stand). No fault. **A regression of 4200.**
**Promise:** operations.md: a node is `joining` until copies suit it, "as far as the disks have room"; P113.

**How it showed.** Rack a has three machines of 300 MB and four batches of 800,000 rows. Machines of 40 MB join as racks b and c. The one in c is `joining` for good, with `lacking_copies` 2 and an idle cluster.
A full-size machine that then joins rack a is stuck too. With batches of 50,000 rows the small disks fill up, are marked `late`, and the joins end. 6e6e6bac passes the health checks.

**Cause** (from reading; it fits both controls). crates/ledger/src/members/arrival.rs:28-31: `awaits_a_rack` asks only whether a taker is not `Degraded(Disk)`. A disk that has some room, but not for this value, is never marked so.
`copies_without_room()` excuses only `awaits_a_copy` (:33-38). `Decision::EndJoins` ends all joins together, so one such value holds up every later machine.

**Fix.** A join waits for no copy that would take the node which is to make it beyond 90% of its disk. The status goes on saying that a rack cannot be lost.

**Test.** `racks.rs::a_join_waits_only_for_the_copies_that_fit_on_the_new_disks`, of the ledger.
