# 716. A drain waited for a replay, and behind new anchors

Status: current

Area: memory

**How it showed.** In the recorder's memory profile, a drain took 136 s on starved cores ([712](712-check-of-the-memory-fixes.md), seed 7128965). The node gave up its vote 0.4 s
before it stopped, so until then the ledger still needed it. Runs were waiting up to 90 s for their turns at the memory, and several were replays.

**Cause.** A scenario of such a wait showed two causes, and each alone keeps a drain from ending.

1. A node may leave only when every run's last commit has two copies without it. Repair made those copies for an idle head, and not for a replay or a head that had gone back.
   So the drain waited until that run got memory.
2. Repair took the simulations in the order of their ids. A fast run's new anchors used up each round, and a later simulation's copies were hardly ever reached.
   Repairs after the loss of a disk waited in the same way.

The first fits the recorder's run, though its logs do not say which value held the node. The second does not, since two machines make no third copies.

**Fix.** While a node drains, the commit from which a waiting run will go on is kept with two copies (`members/replicas.rs`). A new anchor's copies go last in a round (`member/repair.rs`).
What a node needs in order to leave is unchanged.

**Test.** `a_drain_does_not_wait_for_a_replay_that_waits_for_memory` fails on every seed if either change is taken out.

**Cost.** A drain may copy a share of one more state for each waiting replay. During other repairs a new anchor gets its third copy later, and the oldest anchor is kept until then.
