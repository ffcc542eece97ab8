# 1244. The simulator's damage relied on a fourth copy

Status: replaced by 1490

Area: copies and disks

**How it showed.** Seed 884838135 ended with "leased commit 15 is lost", in the phase that [1240](1240-a-broken-chain-is-mended-from-both-holders.md) added.

**Cause.** A holder had returned during repair, so a block had four holders for a moment. All four were damaged: three in iteration 15, and the fourth in 14, against which its 15 was coded.
The only sound 14 was on the node that joined first. The ledger then listed three other holders, so that node released what it had.

**What we tried.** We kept remnants beside any number of copies, and the seed passed. We took that out again, for two reasons.

- It costs disk space that nothing reserves, after a mere absence. With one lease and one holder that had been away, four of five nodes (that one among them) stored 1.5 to 2.1 times as much, in six seeds.
  Full disks end leases ([1107](1107-a-rewritten-chain-filled-the-disks.md), [1250](1250-a-replay-left-every-iteration-as-a-remnant.md)), so a common fault would risk what now takes damage on three nodes at once.
- It does not remove the cause. A sound fourth copy is still given up beside three damaged ones, and the scenario below still lost its commit.

No rule that ever gives up a copy can be free of this. Take two histories in which three others hold a block. In one, bits flip in all three just before the fourth is released, and in the other they do not.
The fourth node sees the same in both, and `check/accounts.rs` requires the release in the second. Reading the three copies first would shorten that time, which is now up to a round of scrubbing. We did not build that.

**Fix.** The injector was wrong to count on a copy that another check requires to be released. If a block has more than three holders, the sound records of any three must now yield it (`any_three_yield`).
With three holders or fewer it chooses the same damage as before. With more, it may still damage every holder. The check of the reads is unchanged. The seed now damages three of its four holders, and passes.

**Tests.** `a_link_that_only_a_fourth_holder_has_does_not_count` tests the limit. `two_damaged_copies_are_outlasted_after_a_fourth_is_given_up` passes.
`a_fourth_copy_is_kept_if_the_other_three_are_damaged` is the same with three, and is expected to fail. It has a line in the README.

**Cost.** None in the node, which is unchanged.
