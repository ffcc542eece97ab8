# 61. A first attempt, from the documents alone

Status: current

Someone who had read no code wrote two models from the README, `docs/` and `--help`: smoke blown
round a periodic 48 x 96 grid (a parameter, a table, `Sum` and `Max`), and a Kalman update along a
river (`Ordered`, integer fields). They were fed from pandas and from Parquet, drawn, tagged, forked
and exported, and about eighty mistakes were made on purpose. Times are from a 32-core Xeon VM at
load 170 to 210, with three nodes.

The first model ran at the first try, and the second after one `int(...)`. Both had the reference's
bits. Most mistakes already got a message that said what to do. These did not.

## Silent

| what happened | now |
|---|---|
| A script run again with another initial state returned the old answer | `ConflictError` |
| `reference(..., grid=grid).equals(sim.read())` was `False` with every bit the same: the reference had no coordinates | it has them |
| An `Ordered` model's next file was sent after one was refused, so mending that file and running again could give another order than a clean run | none follows a refusal |
| `stratus run` after `stratus up` started a second, temporary cluster, though `--help` pairs them (seen in the code) | it uses `./stratus-cluster`, like the other commands |
| `export("o.nc")` wrote a Zarr folder of that name | refused, with the call for NetCDF |
| An id of 2^60 + n came through `Ordered` rounded; an emitted 1e-9 summed to 0 | both are in `docs/models.md` |

The reference did say that `initial` is not compared, but the tutorial says that a script can always
be run again, and that is the sentence which people remember. The options:

| option | |
|---|---|
| read iteration 0 back | it expires, and fetching it costs more than hashing |
| hash a sample | misses a changed cell, while seeming to check |
| **hash it all, up to 64 MiB** | 0.1 s at the limit. Functions and larger states stay unchecked, and the documents say so |

The price is that an unseeded random initial state no longer resumes, unless `initial` is left out.

## Slow

| | before | after |
|---|---|---|
| a simulation on `LocalCluster(nodes=1)` is refused | 60.4 s | 0.1 s |
| `stratus run` exits, when two files both lack a column | 62 s | 5.7 s |
| the installed node program | 225 MB | 34 MB, stripped |

The second was found by luck. The message came at once, but the next file was already on its way when
the job's cluster closed. It tried the dead nodes for a minute, and Python waits for such a thread at
exit. Calls under way now notice that their `LocalCluster` has closed.

A cluster that someone else starts still gets the full wait on one machine, since the second may be
about to join. The stripped node's panics give a file and line but no named backtrace; for that, point
`STRATUS_NODE` at one from `cargo build --release`.

## Confusing

- A column spelt `Rate` gave `the table has ["y", "x"]`: the client had dropped the very column that
  explained the mistake.
- Positions in metres were "off the grid", with no word that they count in cells.
- `plot.slice` of one field, such as the tutorial's own increment, was an `AttributeError`.
- `wait` for an iteration that nobody had asked for said "It goes on". `read(-1)` looked for a tag.

## Left as it is

- Each attempt to compile took 4 to 15 s on this busy machine, in silence, even for a misspelt field.
- A dict in a trigger is refused with Numba's symbol names and no line. `obs["t"]` gets Numba's own
  wording.
- On a 2-D grid, a reach is reported along z too.
