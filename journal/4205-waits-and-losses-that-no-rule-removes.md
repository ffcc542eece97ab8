# 4205. Waits and losses of the voters that no rule removes

Status: its waits hold. Its losses (K3, K7) and the second `found` are superseded by [7400](7400-the-frontier.md) and [7401](7401-no-second-found.md)

**Problem.** K3, K7, K25 to K27 and K31 were open, and K53 to K60 had narrowed promises to fit them. For all but K25 there are two histories that leave the running nodes with the same disks and
the same messages, and the promises ask for opposite things in them. No protocol can serve both. A snapshot of a disk passes every detector of copies that was tried ([1450](1450-one-fault-model-for-the-voters.md)).

| | the history that is complained of | its twin | what is kept |
|---|---|---|---|
| K26: racks of 2, 1 and 1, or 3, 2 and 1 | After a power cut, the large rack and one other machine start, and wait | The large rack lost power first, and the others committed, as P79 requires. The one that now runs was rolled back | The wait. Going on would lose commits to one old disk (P45). `a_rack_and_one_more_voter_wait_…` in `limits.rs` stages the twin |
| K26: demotion | One of four was off, and a power cut then takes another's disk | The missing one committed with a second, which was rolled back | The wait. Without demotion it would not come, but two of four could then never go on (P50) |
| K27, K55, K60 | A bare majority restarts beside an empty folder, or beside a voter of 0.2.0 that is off | The folder is only mislaid, and one of the others is old | The wait, and one declaration |
| K27: a pair's survivor restarts | It needs a second declaration | It is a copy from before its new partner, which leads elsewhere | The wait (P48) |
| K3: newer machines are off | A declaration beside an old disk loses their commits | The cluster never grew, and one of three lost its disk | Going on (P25). The command asks the cluster folders for later machines ([3112](bugs/3112-declare-lost-missed-machines.md)). If none has a list, only the operator knows |
| K3: a false declaration | The declaring voter is rolled back, and forks the log with the one that it had declared lost | Nothing was declared, and the pair only restarted | Going on (P43) |
| K7: two old voters, or a whole backup, without `stratus restore` | Later commits are gone unnoticed | A power cut at the time of the copies | Going on (P43) |
| K7: one folder of a backup | Newer voters undo it | One old disk | Catching up (P45) |
| K7: two running copies of a folder | Each votes on its side of a cut | On either side, the only copy | Going on (P28) |
| K31, K59: a founder restarts before its first join | It needs `stratus found` again | It is the first copy of a grown cluster, restored with its cluster folder | The wait. A missing record ([4202](bugs/4202-a-second-found-with-one-seed.md)) proves nothing |
| K53, K54, K58: five machines or more, with only two outside one rack | The loss of that rack stops commits | The rack is only cut off, and the two outside then lose their disks | The wait. What two machines confirm cannot outlast two disks (P44) |

The rest of K31 is no fault of a rule. A node whose known members have all left shares no address with the cluster. A node with another cluster's folder could only start by erasing it (P54).

K5's new machines are fixed ([4201](bugs/4201-a-join-was-over-before-the-copies-moved.md), [4204](bugs/4204-a-fifth-machine-left-three-voters.md)). A pair's survivor confirms a token on one disk only after the one loss that a pair outlasts, and a removed voter is such a loss too.

**K25, K56: racks of 4, 1 and 1.** P50 leaves one choice of voters: two of the large rack, and both others. With a small rack and one more voter down, half of them run.

| attempt | outcome |
|---|---|
| The large rack takes the silent vote | Staged on the real crate (`a_third_vote_of_four_lets_the_loss_of_one_rack_take_the_log`). When that rack is destroyed, the other two machines refuse to go on, even after a declaration. A wait becomes a loss |
| The half that has a chosen voter goes on by itself | On paper. That is a declaration with no operator. If the other half was only off, and the chosen voter is then rolled back, three of four elect a leader without the commits, as in K3 |
| Three voters, of which entries need all and changes of membership two | On paper. No loss was found, so this bug has no twin and stays open. It needs two commit rules in a Raft library that has one, a leader that picks a recruit before it can apply an entry, and a declaration by one voter of three |

A fourth attempt worked: [5000](5000-three-voters-of-a-rack-share-two-votes.md).

**K68.** The consensus simulation let every restarted sole voter lead. It now has that word only until the second voter, as a launcher does. Each seed also starts the founder's first copy beside an empty folder,
with or without a second `stratus found`. The fuzzer never reached an election, and no longer gives the word.

**K69.** The deleted scenarios required the recoveries of K27, so they cannot return as they were. Each history is staged with its wait, its declaration and all commits afterwards: in `limits.rs` (a pair, twice, and a closed port),
`scenarios.rs` (five voters) and `demotion.rs` (a mislaid folder, and a promotion). The copy that has caught up had no successor, and now has one in `copies.rs`. One more tested a record of absent voters that no longer exists.
The losses that pass as `should_panic` now have rows among the known issues.
