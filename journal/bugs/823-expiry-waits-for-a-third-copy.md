# 823. A test expected commits to expire at once

Status: current

Area: checks and costs

**Problem.** A test of probes in 924554cb (kept as c66de0b) failed in CI. It ran to iteration 450 with `retention=0`, killed every node, restarted
them, and at once required `oldest >= 400`. It found 350.

**The cause** is in this tree too, and is not a defect. An anchor expires only when a later one has all three copies (`next_oldest` in `retention.rs`).
Repair makes the third copy in the background, and a small simulation passes an anchor every few tenths of a second. So `oldest` can be several anchors behind.

We repeated the sequence without probes, on the engine of 9c3e70b and on busy cores.

| the nodes were killed | runs | lowest `oldest` before the kill | lowest just after the restart |
|---|---|---|---|
| after the last victim had rejoined, as in the test | 24 | 400 | 400 |
| as soon as iteration 450 had committed | 10 | 350 | 350 |

In no run did `oldest` go back. In every run it reached 450 within 0.1 s of the first reading, and the bits were the reference's.

**Decision.** Nothing changes. A retention is the least that is kept, and expiring sooner would drop an anchor with three copies for one with two.
If that test returns, it must wait for `oldest`.
