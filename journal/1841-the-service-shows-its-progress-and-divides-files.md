# 1841. The service shows its progress to monitoring, and divides large files

Status: current

## Alerts were blind by default

A forecast that `stratus cycle` created had no readers, so Prometheus's token saw none of its metrics, and only `StratusForecastUnwatched` could fire.

| option | why not |
|---|---|
| show every forecast's progress to every token | The last release promises the opposite ([1082](bugs/1082-a-stall-is-for-readers.md)) |
| make the user `prometheus` a reader by default | It gives away the cells, to a name that is only an example |
| **a reader `*:metrics`, which the service gives by default** | chosen. It shows the name and the counters, and any `--reader` replaces it |

Simulations that are made in any other way are as private as before.

## A file that is too large for one batch

[1642](1642-the-service-replays-its-journal.md) rejected it, because a batch cannot be withdrawn. But a small node that joins then makes a forecast lose sound files. Of the ways to be left with half a file:

- a bad row: every part is checked before the first is sent;
- the cut-off: it waits for a file that is being sent;
- a kill: the journal lists all parts first, so they are sent like batches that a restore has lost;
- a part that makes the model fail: all parts are set aside;
- disks or a quota that fill between two parts: **not closed.** The rest join a later cycle. Holding the cycle could deadlock, since cycles free the disks.
