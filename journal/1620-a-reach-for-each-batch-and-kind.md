# A reach for each batch and each kind

Status: current

## The problem

A model had one reach. Declaring 40 cells for soundings made radar gates of radius 4 up to 21 times as costly, for the same
answer. A gate just below the lowest level was refused, which changed a real volume's five lowest levels by 4 to 6 dB.

## Where the reach is kept

| option | why not |
|---|---|
| three more bytes in every row | the main job would pay for them |
| the client derives a batch's reach from its kinds | a trigger's cells would depend on the other rows of its batch, and a mixed file would be slow |
| **in the cohort, and in the model's list of kinds** | chosen |

Rows are still routed, and halos still fetched, by the model's reach. Only the kernel sees the shorter ones: it triggers
a group of rows for each reach, and the module reads that reach from its frame. The fast path takes the slot for a constant,
so its formulas are unchanged. An `emit` beyond the reach is an error and not a cut-off, as it is for the model's.

The first version attached the reach where rows were sorted, and missed the third such place, for backup steps. Two nodes then
computed different cells. It is now attached where a step takes its rows, and a third of the simulator's batches have one.

## Outside the grid

A model asks for such rows, since older programs rely on their being refused or dropped. Their nearest cell is on the edge.
Centring the reach on the true position was rejected: under a lowest layer of 50 m, a gate 500 m down lies ten cells off, and
its reach would end well short of its radius.

## What a wide halo still cost

| cost | change |
|---|---|
| each block copied its whole halo into the sandbox | if rows are few, each gets a window of only the cells that it can read |
| each block fetched and copied the assigned values of its whole halo | steps on a node share those copies. With 40 members of 8 variables on 30 x 96 x 96 cells, a node's peak fell from 8.5 to 2.1 GB |
| a backup step was sent its whole halo | a step whose halo is over 16 MiB is not offered |
| diagnostics triggered each row in every tile within reach | they trigger it once, and read only `read` cells around it |

Each node still fetches the model's halo once an iteration, and the planner still counts every row at the model's reach.
