# 91. The first five minutes

Status: current

A fresh clone with empty package caches ran the README's two commands. Its wheel was then installed
under Python 3.13 with no Rust on the path, and about seventy wrong turns were taken on purpose. All times
are from a 32-core Xeon VM at a load of 50 to 550, so they are upper bounds, and each is one run.

| before the changes below | on two cores | |
|---|---|---|
| `make demo` | 14 min 41 s | 25 processor-minutes, nearly all compiling; passed |
| then `make test` | 49 min 46 s | 27 of them compiling; passed, with all 346 Python tests |

With all the cores, and that load, `make demo` took 7 min 12 s. The wheel is 13 MB, and installs with its
dependencies in 42 s.

## Silent

The build printed nothing for 13 minutes, after promising "a few". uv hides a build's output, so `make`
now calls `maturin develop`, and cargo shows its progress. With no Rust, the error told the user to
install a Python package named `puccinialin`. `make` now looks for Python 3.11, cargo and a C compiler
first. A bare `make` ran all the tests, and now lists the verbs.

## Slow

| | before | after |
|---|---|---|
| `stratus demo`, with its model already compiled | 42 s | 16 s |
| what `make demo` installs | 1.2 GB | 0.8 GB |
| clippy's first run, in processor-minutes | 13.6 | 7.6 |
| the tests' first build | 17 min on two cores; 6 GB | 22 processor-minutes; 2.7 GB |

The demo paused for half a minute on "Computing it again in one process", and we blamed the reference. A
profile showed matplotlib, tracing streamlines over the whole grid to show a twentieth of it.

Tests built their dependencies at `opt-level = 2`. Cargo applies that to build scripts and macros too, even
for clippy. At level 1 the tests take about as long: 33 s against 37 for the simulator's scenarios, and 25
against 21 for consensus. The fuzzer keeps level 2.

**What did not help.** The wheel is stripped, so we built it without line tables, expecting a fifth off. It
took 28 processor-minutes against 25, on a busier machine: no gain that we could see. They stay, for
profilers. The first build is still 280 crates, and only a published wheel would cure that.

## Confusing

| wrong turn | what happened | now |
|---|---|---|
| `stratus run -o out.nc` | refused **after** the run, as its temporary cluster and the result were deleted | outputs are checked first |
| `stratus up`, with `STRATUS_CLUSTER` set to a URL | a cluster in a folder named `https:` | refused |
| a CSV file of observations | "Radar gates need a projected grid" | says why it was taken for radar |
| a shape of `(4.5, 4, 4)` | rounded down | refused |
| `retention=-1` | "expected u64 at line 1 column 6274" | names the key |
| `stratus.radar`, as the documents write it | `AttributeError` | works |
| `stratus run --token-file`, as the documents write it | no such option | works |
| a missing extra | "pip install stratus[radar]", a name that we do not publish | names xradar |
| a folder that cannot be made, a data file as the model, `grid=(4, 4, 4)`, a plane off the grid | tracebacks | a sentence each |
