# 216. `run` returns the commit that it asked for

Status: current

**Problem.** The storm example saved a frame after each `sim.run(until=k)` with `sim.read()`. On a cluster that keeps
its data, a second run of such a script gave iterations 150, 150 and 150 where the first gave 50, 100 and 150, with no
error. The tutorial says that a script can always be run again.

| option | judgement |
|---|---|
| `read()` gives the last iteration that this handle ran to | hidden state, and "the newest" is a promise that monitors rely on |
| warn when `run` finds the simulation further on | every correct resumed script would warn |
| `run` returns the number, for `read(sim.run(k))` | the caller has that number already |
| `run` returns `read(k)` | logs a lease for every run, and raises on a resumed script whose early commits have expired, even if it never reads them |
| **`run` returns a Dataset that takes its lease at the first read** | chosen |

The chosen form adds no request to a first run, since the answer that ends the wait has the digest. A resumed run asks
the history for it. xarray is imported between the request to run and the wait, so the cluster computes meanwhile.

Its cost is that an unread Dataset keeps nothing. If the commit expires first, its values raise `ExpiredError`.
`sim.read()` still gives the newest commit, so the examples and the tutorial now use what `run` returns.
