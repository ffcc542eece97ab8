# 863. Two ways to lose a lease that stay

Status: superseded by 910 and 911

Area: copies and disks

In both, a commit that is past its retention answers 410 within its lease. Both were shown on real nodes, and are known issues. Neither is unavoidable, and no fix has been built. A tag is safe from both.

| script | cause | what a fix needs |
|---|---|---|
| `two_lost_disks_take_a_pinned_commit_that_has_expired.py` | a leased commit has two copies, and nothing to be recomputed from once its anchor has expired | a third copy before that anchor expires. The copy is whole, where a lease is now charged a tenth of a state, so it needs a reservation. Anchors would wait for readers' copies, so a stream of leases must be kept from holding them back |
| `leases_on_512_later_commits_end_a_pin.py` | every node keeps each leased commit's checkpoint, so a simulation has at most 256 leases within its share and 256 beyond it | a refusal of the next lease in place of the end of the oldest, with a limit for each user, or one reader could refuse all the others their pins |
