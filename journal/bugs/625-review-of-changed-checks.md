# 625. A review of 611 to 616, and of the checks that changed with them

Status: current

Area: voters and members

This was done by reading, by somebody who wrote none of it. [624](624-a-mislaid-folder-during-an-absence.md) has what was found in 617.

## The fixes

611 to 616 showed no new way to lose a commit, but the pair's rule could lose a setting ([626](626-a-pair-confirms-nothing-on-one-disk.md)). One limit of 611 is now in `docs/consensus.md`: a running voter that is declared lost by
mistake, while the third is absent, stays proven. It counts as a bad disk until it has caught up or restarted. The growth of the log's room in 612 was not reviewed.

## The checks

| change | as strict as before? |
|---|---|
| `consensus/tests`, `test_voters.py` | Yes. They gain faults and assertions, copies now include the label, and the operator helps less. Old seed numbers take other courses |
| the simulator's `run.rs`, `nemesis` and `faults.rs` | Yes. They gain faults, and the operator helps less |
| `check/disks.rs` | Yes. It only copies a payload |
| ab9f2f2c: the idle leader's open calls | The number is higher, but the rule is the same: one call for each member that the leader announces itself to. There is one task for each, with one call at a time, and at most 64 have departed. The allowance is not tied to the kind of call, as it was not for members that are down |
| 1a89c01c: a node that cannot hear | Yes, with its neighbour. It still requires that the one cut takes the node down under the same leader. That the node stays down is now required only if it hears nobody, since [640](640-one-cut-off-node-moves-the-leader.md) moves the leader otherwise, and has its own test |
| `check/accounts.rs` | Stricter about surplus blocks and a fourth copy. Looser in that it sums the copies that exist, not the largest times the number wanted, and leaves out a durable block that a later one is coded against |
| `check/forks.rs` | Looser, as giving up surplus copies requires: a fork's copy may go if three other machines have one. Those three are counted from the ledger before and after the step, without asking whether they are up |
