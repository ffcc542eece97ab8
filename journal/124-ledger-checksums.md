# 124. Replicas compare a checksum of the ledger

Status: current

## The problem

Every node applies the log by itself, and releases records on the word of its own replica. A flipped bit, or a
rule that depends on anything but the entries, would make one replica wrong with nothing to show it.

## Options

| option | cost | finds |
|---|---|---|
| a running hash of the entries | nothing | a damaged entry, but not a damaged or misapplied state |
| a hash of the state, kept up to date at each change | every change to every field must update it | misapplied changes, but not a bit that flips at rest |
| each node reports a hash to the leader | the leader must remember its hash at every index | all of these |
| **the leader logs a hash of its whole ledger now and then** | one pass for each node | all of these, a little later |

Only the last was built. The hash is the first decision of an entry that is logged anyway, so an idle cluster
logs nothing more. It comes at most every 10 s, or every 5 s for each megabyte of ledger if that is longer.

## What a mismatch does

The replica stops before that entry, logs an error, counts `ledger_mismatches`, and reads a snapshot that is no
older than itself. Then the node joins again: while it was wrong it may have released a record that it had
promised, and a join lists only what it really has.

## Limits

- **The leader is taken to be right.** If its own ledger is the damaged one, every node raises the alarm and takes
  the leader's copy. The alarm says so, and the operator drains the leader.
- **A voter's state machine only logs the error.** We considered stopping the process. But the checksum is in the
  log, so one faulty leader would stop all the other voters at every restart.

## What it gave at once

The simulator now fails any seed in which a replica, or the voters' log, misses a checksum. That tests every rule
of the ledger for determinism across snapshots and changes of leader.
