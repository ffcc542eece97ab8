# 1. Everything is pulled by name

Status: current, and extended by 1540

**Problem.** Data moves between nodes for seven reasons: halos, second copies, takeovers, migration
under a new plan, repair, observations, and reads. If each had its own messages, each would need its
own answer to a lost connection, a dead sender, a receiver that is behind, and a plan that changes in
mid-flight. That is where such systems keep their bugs.

**Options.** These were weighed on paper; only the last was built.

- *Push.* A runner sends its halos and its copy when it has them. It is one message and not two. But
  the sender must know the next iteration's plan, the receiver must hold whatever arrives early, and a
  lost message or a takeover still needs a way to ask again. So push is always push *and* pull.
- *Pull by polling.* Simple, but adds half a polling period to every iteration.
- **Pull, with the question left waiting.** Iterations are opened several ahead, so a node asks for
  iteration k's halo before its neighbour has computed it. The answer leaves the moment that the value
  exists, just as a push would. The extra message is small, and is off the critical path.

**Why it is safe.** A name (simulation, iteration, block) never means two things: a simulation's id is
not reused, and opening an iteration fixes its batches. So there is no stale copy, only a missing one.
Any node that has a value may serve it, whatever its disk has been through, and an answer that comes
twice does no harm. Who *has* a value is read from the ledger at each attempt (`fetch/sources.rs`), and
an attempt is dropped as soon as the ledger names someone else. That one loop is the whole of retry,
fail-over and takeover. The receiver sets the pace, so back-pressure needs nothing further.

The one name that a client chooses the content of is a piece of the initial state. Two clients could
store different cells under it, so the piece's digest goes through the log before its cells go to any
disk.

**What it costs.** One answer carries all the boxes that one node wants of another, so it waits for the
slowest of those blocks. Borders are therefore stepped before the interior.

**A wrong guess.** We took the uniformity to mean that moving was cheap, because it needed no code. It
needs no code, but on a 75 MB/s link it costs a second a node: see [journal 4](004-when-to-take-over.md).
