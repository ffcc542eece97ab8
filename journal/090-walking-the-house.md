# 90. A walk through the whole tree

Status: current

**Problem.** Many hands wrote Stratus at once, and nobody had read it all. A newcomer read the Python
package, the benchmark, the documents, most of the tests, and most of `crates/{http,consensus,cli,simulator,
fuzz,grid}`, and searched the whole tree for repeated lines, import circles, unused names and dead links.

We expected copies and dead code. There was one pair of identical runs of six lines or more, and no unused
public function or dependency in the crates. What the walk did find lay **between** parts, where each author
had assumed that the other had seen to it.

## Gaps

| found | now |
|---|---|
| A change to the ledger raised only the wire's version. Voters keep the ledger on disk, so after an upgrade they would have misread it, and not refused it | the rule raises the store's format too, which is checked before the log is opened. It is a rule, and no test enforces it |
| The security guide says to replace a leaked token by hand, and a node took any word for one | it refuses fewer than 16 characters |
| The launchers' tests used loopback addresses, on which nodes serve plain HTTP. A lab's way had never run | `make launchers` runs again in a network namespace, over HTTPS. All four passed at once |
| Bombs and hostile modules had tests, but the fuzzers began only from sound inputs | [they have both](038-fuzzing.md) |
| The benchmark imported urllib3, which came only with the radar libraries | the standard library |
| It also had its own count of the voters to wait for, which differed from the launchers' on two machines | one function |
| `Grid.contains` and the reference page said that a periodic axis ends before `n`; nodes take `n` | they agree |
| A few consensus seeds did not replay, for a suspected reason | [the reason is shown](016-simulating-consensus.md) |

## Structure

- The model package imported the client, for the reference's sake. `reference/` is now above both.
- `Simulation` also held the logic of waiting, `LocalCluster` that of stopping another process's nodes, and
  the progress bars a thread pool. Each has its own file.
- A consensus voter was both the gate that messages pass and the loop that stands and leads, which tied seven
  files in a circle. Its three circles are gone.
- Both nemeses listed every fault twice, so a new one could have been declared and never drawn. The lists
  are derived, in the same order.
- "Receipt" meant a node's word on a flush, and also a batch's acknowledgment. It now means the first.
- The timing of recovery asserted nothing, and moved from `tests/` to `bench/`.
- Nine pictures went from 2.3 MB to 0.9. Five of them were shown nowhere, and now are.

## Left as it is, and why

| | |
|---|---|
| `tests/faults` and `tests/audit` each have a proxy, a nemesis and a checker | The audit is worth having only because it shares nothing. |
| Three ways to start nodes: `LocalCluster`, the launchers' `Supervisor`, the benchmark's `HostNode` | One is driven by hand, one restarts what dies, and one must stay dead when killed. They share the warden and the test for voters. |
| The README's model is also in `tests/cluster/cases.py` and `tests/model/specimens.py` | The second is compiled into files that Rust tests load. Sharing it would make a change to an end-to-end test outdate them. |
| `http.client`, in place of a larger library | [Hedging needs the socket.](041-hedging-client.md) |
| The simulator's files are one circle, round `World` | They are one object's methods, divided by what they simulate. |
| The simulator never forgets that a host was asked to drain | A request may still be on its way after a restart. Forgetting would change every seed's faults; remembering only makes the nemesis a little more timid. |
| `status` marks as voters only those that answer and have caught up | That is what a rolling restart needs to know. With no leader, `/v1/health` names those that are missing. |
| A radar gate with a velocity and no reflectivity is dropped, and counted | The storm model would read any stand-in as an echo. |
