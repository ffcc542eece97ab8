# 540. What the long tests found before the release

Status: current

`make planted`, `make fuzz` and the parts of `make soak` had been run only in pieces, each when its code was written. Before the release
each was run to its end, and `make test` also on two cores. Every one of those verbs failed. [541](541-three-seeds-in-twenty-thousand.md) has the two defects that
mattered most, and this entry the rest.

| where | what failed | the cause | the change |
|---|---|---|---|
| `make test`, under load | the cycling service finished no cycle in 15 minutes | It took 5.5 s of processor time to start, and the test kills it after 1 to 8 s. uv installs no bytecode, and `PYTHONDONTWRITEBYTECODE` was set, so each process compiled pandas | `make` compiles the bytecode, and the start takes 2.2 s. The test is unchanged |
| `make test` | pytest itself stopped | the service logged a file name that was not UTF-8 | the name is escaped |
| `make test`, with 8 GiB | an upload got 429 | the test's nodes took their memory from the machine's | the test gives them a fixed amount |
| `make planted` | 5 of 253 bugs were not caught | Two patches no longer built. Cargo joined two copies of one alias. Two scenarios no longer reached their rules | mended; [530](530-a-fourth-review-of-changed-fault-tests.md) has the scenarios |
| `make fuzz` | the Python client could not read a simulation | it did not reshape a coordinate with two dimensions, which only HTTP can create. A second run found a scalar with a dimension's name | it reshapes the first, and leaves out the second |
| `make fuzz` | a damaged voter's file caused a panic | a debug assertion in redb, which comes before its checksum. A release gives an error | that crate's debug assertions are off, and the input is a test |
| `make fuzz` | a tag got 507 | The test was wrong. A tag counts towards the disk quota, and three of the largest simulations fill the test's disks | only those may be refused a tag |
| random models | "Exception ignored in generator" | the cross-check raised its timeout while Python closed a generator, and then ran with no limit | it raises only at a line |
| simulator, seed 1798859113366754 | "recorded while flushed on 2 machines" | The checker was wrong. The third holder rejoined in the entry that confirmed the assignment | it counts such a node, as it does for commits |
| the ledger after 30 days | 72,447 B grew to 80,018 B, and the limit was 10% | The test was wrong. Both ledgers have 36,149 values, and three numbers for each batch had gained a byte | the counts of values must be equal, and the bytes may grow by that much |

Somebody else reviewed each of the last two changes, and the one to redb.

## An option that was rejected

For the service, we first meant to bound the time for which a due cycle waits for files, since its log showed a growing backlog. The backlog
was an effect, and the bound would have given up the promise that a cycle has every file that arrived before it. Slowing the test's kills
would have hidden a start that every user in such an environment pays for.

## A disk that is really full

The fault tests fill a disk by limiting the size of files. So we also filled a 4 GiB tmpfs under six nodes, six times, for 3 to 25 s each, while a
client sent batches and ran iterations. The voters' logs failed with `ENOSPC`. Each time the run ended within 3 s of the space being freed, with the
reference's bits.

## Wrong guesses

- We took the refused tag for an effect of a small machine, and ran the same seed on a larger one. It failed alike, because the test's disks have a fixed size.
- We blamed the new reads of a drain for seed 1798862102796098, and moved the decision to leave. The seed still failed, so that change was dropped.
  Printing both indices then showed that the checker reads a later ledger than the node did.
