# 1400. The protocol after two lines of work

Status: current

## The problem

c66de0be and bce1a305 fixed several of the same faults in different ways, and the features of the first knew nothing of the
second's rules for tokens, calls and memory.

## What was kept

Blocks are verified as in bce1a305 (661, 971, 976), whose labels are on users' disks. The other design (332, 461, 492) is dropped, with its five planted bugs.
One of its deletions merged without a conflict: the rule that a node reads only a listed copy of a committed block. No scenario noticed,
because wrong blocks are also dropped. A planted bug that no longer applied did.

Backup steps stay, beside partial halos, paced copies and trials. Their deletion (341) was measured only on machines with one core.

## Every proposal names its author

Pieces, probes and a series' lease were logged with no token and no user, because that was the default. Adding the token at each place
would have left the default for the next feature. So `Requester` has none, and `propose` takes one. Discarding a draft and adding a probe are calls.

A cone now carries its reader's priority. It used to be read from the leases, so a forecast's read with no live lease ranked with the
experiments, and an ordinary reader's edges were decoded at the priority of any lease that it shared.

## The memory of assignments

Every queued step fetched all its assignments at once, and held them until it ran. With 60 assignments on three nodes, one node held 57 times the state.

| option | why not |
|---|---|
| count them all in the run's claim | a run would pause for values that are needed for one step each |
| wait in the node's queue of loads | a step holds its values until it has run, so one user's slow model would stop all loads |
| **apply them one at a time to a copy of the step's input, and limit those copies in each iteration** | chosen. One step always goes |

A holder reads a piece within the queue of loads, in slices if it is large. The ledger had counted a piece's cells as rows and subtracted
8 bytes for each, so no piece of one or two floats was ever too large for a node. Such a piece is now refused, or copied in slices.

## An open question

The test of probes across kills failed once in CI on 924554cb, and its output is lost. It did not fail again in 116 runs here, in 24 on c66de0be's own build, or in
300 seeds of a simulated copy. We guessed at its check that anchor 350 has expired: that anchor was still there at the end of about one run in ten, but
was always gone by the time of the check. The cause is not known.
