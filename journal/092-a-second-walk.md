# 92. A second walk: reading the newest code for bugs

Status: current

**Problem.** About 1,500 lines of the engine had been read only by their authors, and
[the first walk](090-walking-the-house.md) had passed over the model compiler and the peers. A sceptical reader
went through those, and through nearly all of `crates/protocol` around them.

We expected the danger to be in the ledger, and found nothing there that could lose data. The bugs were in
**rules of thumb whose way back had not been written**, and in one cache. Each now has a test that failed first.

| found | now |
|---|---|
| **A wrong answer, with no error.** Freezing a model remembered objects by `id`. A property may make a new object at each use, and a dead one's `id` is reused: `radar.k.gain` was compiled as `radar.s.gain`. The reference compiles the same way, so it agreed | the objects are kept alive |
| **A wedge** when every disk filled under a wide window, and four more causes of a known stall | [entry 93](093-out-of-full-disks.md) |
| **A wedge** in a cluster of 50 nodes on two machines. Its leader is spared all blocks; if it was alone on its machine, no plan had two copies | it is spared only if three other machines work |
| One long flush cut a node to a twentieth of a share until its speed was next compared. While two simulations run, or with two nodes, that is never | the cut lapses after a minute's work |
| A helper could not read the fields of a dataclass with slots, and `attributes` for a misspelt field were dropped | it can; they are refused |

One more was only reasoned about: a report that arrives after a later one made a counter's difference negative.

## Structure

`context.rs` also asked and answered questions, and the simulator's `host.rs` also held its ids. Each has its
own file. A `LocalNode` called three private methods of its cluster, and is now handed what it needs.

| left as it is | why |
|---|---|
| The protocol's parts are one circle of imports, through `Context` | Its tasks share one state, and each part's is a field of it. Cutting the circle takes a trait or a type parameter for each part, with one implementation. The ledger and the runtime are outside it |
| 29 pairs of similar runs of six lines or more | Two are the same to the letter, and both are signatures that must match. The rest are lists of fields, constants and routes |
| `bench/peers` | Nothing was wrong. Each peer repeats a loop that is the very thing compared |

## The first five minutes, again

A fresh clone of 065a2da with empty package caches, on two cores of a busy 32-core VM, one run each:

| | | [before](091-the-first-five-minutes.md) |
|---|---|---|
| `make demo` | 13 min 18 s, passed | 14 min 41 s |
| then `make test` | 36 min 52 s, passed: 4 min of lints, 11 of compiling, 4 of Rust tests and 17 of the 366 Python tests | 49 min 46 s |

The two leave 7.8 GB in `target` and `.venv`. The wheel of 300b344 is 13 MB. It installed in 71 s under
Python 3.13 with no Rust on the path, and ran the demo and the README's script. Of about thirty wrong turns,
none gave a traceback, and four needed mending:

| wrong turn | what happened | now |
|---|---|---|
| any command after `stratus down` | 15 s of silence, then the right error | 1 s |
| `stratus run` on an empty folder | left a simulation behind | files are looked for first |
| a table with `lat` and `lon` | "the column 'y' is missing" | names `latitude` and `longitude` |
| `--cluster localhost:7471` | "neither a URL nor a folder" | says how a URL starts |
