# 688. Staged suspicions about space and replays

Status: current

Area: copies and disks

| how it showed | cause | fix | test |
|---|---|---|---|
| `set_retention` from 0 reserved more than the disks had | it adds the four states of a replay, and checked only the quota | it is refused if they do not fit | `a_retention_is_refused_if_there_is_no_room` |
| by reading: a tag made up to 48 leased commits whole, which were charged a tenth of a state each | [662](662-a-durable-commit-depends-on-no-chain.md) rewrites every kept commit after the tag in its chain | such a lease is charged a whole state | `a_lease_that_follows_a_tag_in_its_chain` |
| a read of a superseded commit always got 503 if an iteration took over 20 s | it gave up after 20 s without a commit of its replay | it waits while the open iteration has taken less than eight times what it took at first | `a_read_waits_for_a_replay_whose_iterations_are_long` |

**Cost.** Readers near a tag keep fewer leases on tight disks. A read whose slow replay is stuck gets its 503 later.
