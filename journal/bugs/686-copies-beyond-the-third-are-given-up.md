# 686. Copies beyond the third are given up

Status: current

Area: copies and disks

**How it showed.** A commit that was recomputed while its holders were paused kept every copy until it expired. The simulator's check of the accounts
counted each record once. When it counted every disk's bytes, it also found fourth copies for which nothing was reserved: a node had come back while its copies were being replaced.

**Cause.** Nothing could take a holder off the list but the end of its incarnation, and unlisted blocks were released only at a join.

**Fix.** Every 5 s a node proposes `DropReplicas` for the records that three other machines hold, if it is the fullest holder or has waited 20 s for that one. The ledger checks each when it applies the command, so only one of four
holders succeeds. The node then releases what it is no longer listed for.

A late request must not list the node again. So the command also voids the node's earlier claims, and a late `Load` or a file that is recorded twice adds no holder.
A block that an open iteration uses, or that a difference is coded against, is kept.

**Tests.** `copies_beyond_the_third_are_released`, `only_one_of_four_holders_gives_up_its_copy` in the ledger, and `check/accounts.rs` in every random seed.
The check that a fork loses no copy of its first commit now allows a holder to give one up if three other machines keep theirs.

**Cost.** A new command, and a number for each member.
