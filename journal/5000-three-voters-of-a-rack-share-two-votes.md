# 5000. Three voters of a rack share two votes

Status: current

**Problem.** K25 and K56 ([3115](bugs/3115-uneven-racks-have-too-few-voters.md)). Racks of 4, 1 and 1 have the voters a1, a2, b and c. With b lost, any one more failure stopped commits, although two healthy machines had no vote.
An entry must be on three disks (P44) and outside the large rack (P79). No plain majority gives both with a failure to spare.

| option | outcome |
|---|---|
| a3 takes the vote of b | The rack's loss takes the log ([4205](4205-waits-and-losses-that-no-rule-removes.md)) |
| The same, and every entry needs c | On paper. If b was only off and c's disk is then destroyed, one lost disk of six needs an operator. It needed none before |
| Three voters, and learners as further disks | On paper. The newest entries can be on a learner alone, which cannot be elected |
| **a3 is a fifth voter, and the majority a1, a2, a3 does not count** | Chosen |
| The same at all times | Calm clusters would change for no gain in what is promised |

Every quorum is still a majority of five, so all the arguments about old disks stand. Every majority of the four voters is still one, though a wide quorum now takes four. A rack has two votes as before, and any two of three machines cast them.

**How.** 4205 expected this to need a second commit rule in the Raft library. It needs none: the leader's transport holds back the acknowledgment of a trio's voter until the library reports that another voter has flushed the entry.
The trio is recorded in the membership, since b and c must know after the rack's loss that they have every commit. They then go on after one declaration, as they did with two votes of four.

**Wrong guesses.** The marks were to be set in the joint entry, but the library refuses an entry that changes both voters and their records. A mark in an entry of its own is not safe on the present voters:
b could hold it uncommitted, while the other three commit without it. So marks are set while they have no effect, and a trio that must change among the same five passes through four voters.
The coordinator at first also allowed a trio beside two voters that were both down, and the drain of the last machine outside the rack never ended. An existing scenario showed that.

**What stays.** If c fails too, only one rack runs, and nothing is confirmed (K2). The lost machine keeps the fifth seat until it returns or is removed.

**Tests.** `trio.rs` in the consensus simulation, the model `two_voters_of_five_have_every_commit_if_the_others_are_a_trio`, `racks.rs::the_large_racks_voters_may_fail_in_turn_while_one_machine_runs_outside_it`,
and `test_racks_of_4_1_and_1_outlast_a_small_rack_then_a_voter_and_then_the_large_rack`. Two scenarios that required two voters in the large rack now require that it is no majority.
The simulated operator no longer removes lost machines for want of seats (K67). It requires instead that any machine may fail, unless that leaves one rack.

**Cost.** Two failures at once beside the lost rack now count if a3 is one of them: [5754](bugs/5754-trio-two-disks-need-rescue.md) and [5755](bugs/5755-trio-restart-of-one-hangs.md), which [6001](6001-the-silent-voter-beside-a-trio-is-a-reserve.md) ended, with the next cost too.
While a trio lasts, a restart of the whole cluster needs four of its five voters, where it needed three of four. Its acknowledgments wait for c, as every commit did before.
If the rack is destroyed and b then returns, b's old log names only two of the three. A declaration of just those must be followed by another, and the command says so.
