# 5100. A read that succeeds keeps its lease

Status: current; replaces the fix of [4725](bugs/4725-read-at-a-cut-off-node-renews-no-lease.md)

## The problem

A node renews leases in the background, and served reads however long it was cut off. The leader allowed for five minutes of that. P6 so failed in these cases, each of which is now a scenario of `leases.rs`:

- the cut lasted longer;
- the disks were tight, where the leader allowed for nothing;
- the node was removed while it was cut off;
- one fault after another lost each renewal;
- a read with `earlier=` renewed only its first lease.

A second reader also ended the allowance ([5703](bugs/5703-second-reader-ends-lease.md)), and by the code a read that is computed in memory for minutes renewed nothing meanwhile.

4725 held that no fix exists, because a node with no leader "must serve what it has". No promise says so: a minority *may* serve a commit.

## Options

| option | verdict |
|---|---|
| every read waits for its renewal | Sound and simplest. But each election would stall all reads, and the first read in 5 s would cost an entry of the log |
| the node serves for five minutes, and the leader always allows for them | Sound. But on tight disks each failed machine would hold up runs for six minutes |
| five minutes on empty disks, and less on tight ones | The node judges by an old ledger, so the two can disagree |
| **the node serves for 40 s, and the leader always allows for 50** | Elections delay no read, and a failure prolongs leases by under two minutes |

Only the last was built.

## The rules

- A read succeeds only if the leader has answered a request that the node sent in the last 40 s. That is checked when the read ends.
- That rule alone stopped all reads when no disk could be written, and at the survivor of a pair, as an outside check found. But no lease ends with no leader. So a read also succeeds if half of the voters have said in that time that they know none (`reads_go_on_for_as_long_as_no_leader_could_end_their_lease`).
- The same check found a read that succeeded while the ledger refused its renewal for room. A read of a pinned commit now always renews it (`a_read_renews_an_administrators_pin_although_its_reader_could_take_none`).
- An absence begins when a member falls silent, is partitioned, departs or restarts. It prolongs every lease that was in use then.
- If absences could prolong a lease one after another, one flapping node would keep all leases for ever. So a prolonged lease is marked in the ledger, and a read under it waits for its renewal.
- A lease lasts 67 s, not 65, so that a node which is cut off just before the end is missed in time.

**Cost.** After 40 s in a minority a node answers 503, where it used to serve stored commits for ever. `if_stored=true` renews nothing, and is still served.

`a_lease_lasts_a_minute_after_a_read_at_a_node_that_was_cut_off` required a read to succeed 135 s into a cut. That case now reads after 35 s, in a cut that outlasts the lease, and the lease must end sooner after a kill.
