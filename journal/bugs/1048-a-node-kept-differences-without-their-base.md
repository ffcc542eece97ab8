# 1048. A node kept differences without their base

Status: current; its two open bugs are fixed in 1240 and 1241

Area: copies and disks

Someone who wrote none of 1023, 1025, 1046, 1047 and 1107 attacked them. One attack lost data.

**How it showed.** On three real nodes. One missed iterations 41 to 60, and one page failed its reads as it started, while commit 60 was leased. It was then paused, and the others recomputed and tagged commit 20.
It came back, claimed its old record as the tag's third copy, and `lacking_copies` was 0. When the lease lapsed, the node ended with "the catalog has the whole chain of each record".
If the other two copies were damaged first, the tag was lost. Without the bad page it was read.

**Cause.** [1047](1047-a-start-released-the-chain-of-a-hidden-block.md) spared the 49 iterations before a leased commit only after the bases of the wanted records had been worked out. So it kept iterations 11 to 40 of a chain, and released 1 to 10.

**Fix** (`release_unwanted`). Those records are wanted as any others are, so their bases stay too.

**Test.** `test_a_node_that_met_a_bad_page_can_decode_the_copies_that_it_counts_for` fails without the fix, since the node ends at the read of the tag. The random simulations draw no bad sectors, so no seed changes.

**Cost.** Such a node keeps up to 49 more records of a block. A tag's record in the middle of such a chain is rewritten whole only when the lease has ended.

## The other attacks

All were on real nodes.

| fix | sequence | outcome |
|---|---|---|
| 1046 | ten kills of all three nodes during a run. One has a sector that is bad for good, and one has 23 bad pages at every second start | held. All took work. Their files ended at 97 and 104 MiB, against 93 on the sound node |
| 1025 | three voters on ext4 with 10 MiB free. Seven rounds of filling the file system, and of three kills during a start | held. The log and its room kept about 5 MiB each |
| 1023 | folders of 0.2.0 are killed four times within half a second of their start. They run on, and then all restart with one empty disk | held |

By reading, kills, torn writes and flipped bits reach neither 1046 nor 1047, which need a read that fails. 1107 was only read. Power cuts and XFS were not staged.

## An open bug: leased commits at the end of a chain

1047 took the loss of such a commit to damage in both its chains for the loss of two copies. But the guarantees say that a damaged record counts as a lost copy of *that* record, so it breaks P6 and P16.
On three real nodes, with 30 leases that outgrew the room for third copies, a bit in iteration 29 on one holder and one in 28 on the other lost commit 30. One bit lost nothing.
By reading, a leased commit with a third copy is lost in the same way if that copy is damaged too.

Tags were mended by rewriting them whole. For these commits that was tried, and it filled the disks and ended every lease ([1107](1107-a-rewritten-chain-filled-the-disks.md)).
The fix that is left is to keep the sound rest of a chain, and to fetch the one link from the other holder. [1240](1240-a-broken-chain-is-mended-from-both-holders.md) has since built it.

## An open bug: a replaced record is kept

In the simulator, a node starts on a bad page after a tag has been rewritten whole. Two minutes after the error has ended, it still has the tag's former difference, for which nothing is reserved. Without the bad page it does not.
By reading, scrubbing finds the released record among the doubtful pages, and it stays as a withdrawn one for as long as its block is kept. That costs only space, so it was left.
The scenario is `a_released_record_that_scrubbing_finds_beside_its_replacement_is_released_again`.

## Second reading of changed tests

| test | is it as strict? |
|---|---|
| those of 976 and 1142 ([1108](1108-attacks-on-1040-to-1042-and-1142.md)) | yes. The steps and assertions are the same, and one more checks that a chain was planted. That of 1142 still catches its bug on only some seeds |
| that of 987 | yes. The commits, the sizes and the limit are the same, and the tags only bring the chains back |
| `a_file_system_that_is_one_page_short_still_gives_nearly_all_the_room` | yes. The bound is a page tighter, and holds for both files |
| the script that `wide_cone_of_an_old_commit_fails_on_full_disks.py` replaced | it shows a narrower bug. The old case has a regression test with a larger window, which also checks the bits and the memory, and the old script exits with 0 |
| `post_batch` | yes. It sends the same bytes, and retries on the same answers |
| the match of the README's known issues | stricter. The old assertion stands beside two new ones. Scenarios are matched by file and number, and not by name |

They were read. Their planted bugs were not run again.
