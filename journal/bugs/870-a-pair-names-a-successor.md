# 870. The survivor of a pair names a successor, and commits nothing alone

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

**How it showed.** B, of a pair, ran on a mistaken `--dir`. A took it for lost and led alone. B got its own folder again, A was restored from an old
copy, and what A had committed was gone. [626](626-a-pair-confirms-nothing-on-one-disk.md) withheld the answers in HTTP, but a pair with no simulation still lost a confirmed token.

**Cause.** A change of voters must commit under the old voters, so the survivor acknowledged for its partner. Every entry of that time was on one disk.

**Fix** (`pair.rs`). The survivor does not lead. It votes for nobody in the next term, so that nobody can win that term. It gives the node in the partner's place a new id, and
appends one entry of that term to its own log: a membership of itself and that node. The two then hold an ordinary election, and every commit needs both.
This is the fourth option of [200](../200-voter-ids-are-never-reused.md). It needs no joint membership, since every quorum before and after includes the survivor, which is proven.
The successor's id has the serial number 0, which no leader gives out. The check in HTTP is gone.

**Tests.** `a_pair_loses_no_entry_to_a_mislaid_folder_and_an_old_disk` replaces the test that expected the loss, and tries 50 moments for each voter.
`test_a_pair_confirms_no_change_while_a_mislaid_folder_lacks_the_log` replaces the known issue. The random seeds mislay the folders of pairs again.

**Cost.** If the node in the partner's place cannot write a log, or has moved to the survivor's machine, the pair has no leader until that is mended or the partner is declared lost.
Before, it served reads and deletions meanwhile.

**What it does not change.** After `stratus declare-lost` the survivor still commits alone. That is the operator's word that the other disk is gone.
Once the successor has its id, the partner's own folder is a former voter's, and counts as a bad disk until it has been refilled ([874](874-the-waits-that-remain.md)).
