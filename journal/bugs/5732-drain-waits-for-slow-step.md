# 5732. A drain waits for as long as any experiment's open iteration

Status: current

Area: voters and members

**Who found it.** An outside test of the core.

**Harm:** crash or hang (minor: it would end with the iteration, here after about an hour; Slurm's `--drain-s` allows two minutes). Plain use, no fault.
**Promise:** P51; operations.md: a draining node "hands over its work". No document lists this wait.

**How it showed.** Four nodes, and a simulation with slow steps. One node gets SIGTERM. After 130 s it had neither left nor stopped with 3; it left within seconds of a `cancel`. The same on three nodes, for 60 s. With quick steps (`--control`) it takes seconds.

**Cause.** crates/ledger/src/members/departure.rs:16 `is_dispensable` needs the node to be absent from every open iteration, and nothing restarts or reassigns an iteration for a drain.

**Fix.** A draining node that has been part of an open iteration for 20 s gives up its steps, and others take them over as they would from a late node.
The commit from which such an iteration starts is now handed over too. It was left to be superseded, so a slow iteration that began just after the drain held it up as well.

**Test.** `test_restarts.py::test_a_drain_does_not_wait_for_an_iteration_that_takes_hours`.

**Cost.** The node's unfinished steps are begun again. Any drain beside a run may copy the node's share of one more commit.
