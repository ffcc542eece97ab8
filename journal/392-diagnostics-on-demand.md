# Diagnostics are computed on demand

Status: current

## The problem

An analysis is judged by O-B, O-A and quality flags for each observation. Scientists computed them again outside, with
a second copy of the trigger's arithmetic.

## Options

| option | cost |
|---|---|
| store them with every commit | the storm has 50 iterations for each batch, so a 16-byte record would write 25 times the batch. It needs a new kind of value, with copies, repair, draining and a quota |
| store them for iterations that the user names | the same machinery, and the user must choose before the run |
| **run the trigger again when asked** | chosen. No stored byte and no new peer message |

A trigger is a pure function of its observation and the commit before. The gateway fetches the batch's parcel as a cone
does, reads the state around the observations as a reader does, applies the iteration's assignments, and calls a second
export of the module. That export is the trigger compiled again, with `emit.diagnostics` writing a record and every other
emit removed. The first export has no diagnostics at all, so the model keeps the fast path.

Parcels are sorted by place, but each row carries its number in its batch, also when invalid rows were dropped. So the
table is in the batch's order, and a dropped row is null.

## What it costs

- The commit before is usually not on disk, so the first request may wait for a cone or a replay. With cycles of 50
  iterations, O-B reads an anchor and needs neither.
- Diagnostics expire with that commit. A tag does not keep them, because it keeps neither later batches nor assignments.
- One node computes a whole batch, in tiles of at most 4 MiB of state. A batch that does not fit its memory is refused.
