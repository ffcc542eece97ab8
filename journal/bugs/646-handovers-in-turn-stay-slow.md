# 646. Voters that hand over in turn do not speed up again

Status: current

Area: leaders and links

**How it showed.** In the simulator, each of five voters was cut off from a different worker. The leader changed 35 times in 40 minutes. The terms grew
to about five minutes, and then fell back to 18 s. Commits went on, with at most 9 s from a request to the next.

**Cause.** Each handover makes a node wait four times as long before its next, up to ten minutes ([633](633-a-leader-that-cannot-be-called.md)). A node
also forgot its handovers after ten minutes, which had passed before its next turn ended.

**Fix.** A node remembers its handovers for an hour. The delay is still at most ten minutes, and 20 s if work waits.

**Test.** `five_voters_that_all_hand_over_do_not_speed_up_again`, which fails with `tests/planted/handovers-are-soon-forgotten.patch`.
The same 40 minutes now have 22 changes, of which 4 come in the last 25 minutes.

**Cost.** While no voter can be called by every node, there is still one election every ten minutes. That is how a voter whose links have
recovered is found. After several handovers within an hour, a node that is cut off from the leader alone may stay down for ten minutes.
