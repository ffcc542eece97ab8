# 5732. A drain waits for as long as any experiment's open iteration

Status: open

**Who found it.** An outside test of the core.

**Harm:** crash or hang (minor: it would end with the iteration, here after about an hour; Slurm's `--drain-s` allows two minutes). Plain use, no fault.
**Promise:** P51; operations.md: a draining node "hands over its work". No document lists this wait.

**How it showed.** Four nodes, and a simulation with slow steps. One node gets SIGTERM. After 130 s it had neither left nor stopped with 3; it left within seconds of a `cancel`. The same on three nodes, for 60 s. With quick steps (`--control`) it takes seconds.

**Cause.** crates/ledger/src/members/departure.rs:16 `is_dispensable` needs the node to be absent from every open iteration, and nothing restarts or reassigns an iteration for a drain.
