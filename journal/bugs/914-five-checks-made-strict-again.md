# 914. Five checks made strict again

Status: current

Area: copies and disks

Each had become looser than in 0.2.0, or did not check all that it should.

| check | what it let pass | now |
|---|---|---|
| `check/forks.rs` | a copy could go if three other machines had been listed before or after the entry. They could be draining or removed, or down if the entry had a join | it is the check of 0.2.0 again, but for the copies that `check/surplus.rs` has approved. That applies an entry one command at a time, and requires three other machines that are neither down nor draining at the moment when a copy is given up. It checks every value, and not only a fork's first commit |
| `age.rs` | a growth of 7,700 B, where 10% was 7,230 B. The ledger grew by 7,571 B | the 10% is back, beside the newer checks. To meet it, the ledger stores each parcel's serial number as a difference from the one before, which does not grow with age |
| `test_extremes.py` | disks of 8 GiB, on which nothing was refused for lack of room | 2 GiB again. See below |
| `check/accounts.rs` | it summed payloads and not pages, counted one copy for each machine, and compared only the total of the durable records. Blocks that compress hid any other excess | on each disk, every page in use has to be in a record, and no value may take more pages than it is charged. The totals count every copy, and the commits that runs go on from are compared with the whole reservation. This found [913](913-an-anchor-is-charged-for-its-own-blocks.md) |
| `test_several_clients_load_parts_of_a_function_at_once` | more reads than one of each cell | unchanged. See below |

**No copy may ever go** was the rule of `forks.rs` in 0.2.0. It cannot stay, because surplus copies then fill the disks ([686](686-copies-beyond-the-third-are-given-up.md)).

**Every tag is granted** was the rule of `test_extremes.py`, and it was wrong. Three of the largest simulations with their tags pass the users' shared limit, and 0.2.0 refuses the third
tag too, as we saw by forcing that draw. The test now accepts that refusal only when three such simulations exist, and then requires that removing the other tags lets the tag through.

**Each cell is read once** was the rule of the test of parts. Suppose that two clients load one part each, from sources that differ in both parts. If neither reads a cell of the other's part,
each sends just what it would send if the sources were the same, and the simulation starts from a state that is neither's. So that rule forbids noticing a wrong answer. The test
requires the exact number of reads of every box in its place ([836](836-a-review-of-the-test-of-parts.md)).

**What `accounts.rs` leaves out.** The links of the newest commit's chain, leased commits and the placeholder are not compared with the reservation. They give way when space is short.
Nor are the spare copies of a cluster that wants only two. With several nodes on each of two machines, a hedged upload can leave a copy on each node, and none is given up until
three machines have one. Nothing is reserved for those. Giving them up would leave no slack in a cluster that has the least, so that rule stays.
