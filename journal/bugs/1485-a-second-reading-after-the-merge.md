# 1485. A second reading of the tests that changed since bce1a305

Status: current

Area: checks and costs

Somebody who wrote none of the changes listed every test name of bce1a305 and c66de0be that is gone, and read the changed checkers, operators and assertions.
Tests of deleted code, the radar tests and the planted patches were checked by name only.

## Too loose

| test | finding |
|---|---|
| an interrupted `overwrite=` | It accepted an absent path after a kill, where folders cannot be exchanged. A reader other than Stratus then found no export. The switch by links and its tests are back, which costs 170 lines. This reverses the last section of [1440](../1440-an-export-is-checked-as-it-is-read.md) |
| a drain beside the node's former self | An expected failure had become a test that requires the wait. The fault model forces none, since two voters stay. The system is fixed ([1486](1486-suspicions-staged.md)), and the test requires the drain |
| `require_leased` | It now also fails a read that is refused while its lease stands |
| `a_node_that_never_voted...` | Its fourth node had become a voter. That node now shares a machine, and so does not vote |

## Changed while they failed

| test | verdict |
|---|---|
| `repair_leaves_most_of_the_time_to_a_run` | The test was wrong, and its bound is the same. The throttle's code is unchanged. Twelve seeds give 2.2 to 5.6 times, and three of them miss the bound of 3. Seed 0 went from 2.7 to 5.6 with no change to the throttle, so one seed measures chance |
| `a_reader_of_many_old_commits...` | The test was wrong. An anchor that lacks a copy must keep the one before it, with or without a reader. The wait ends with those copies, and the bound is the same |
| the window in `test_quotas.py` | As strict: both ends move. bce1a305 already documents that records are reserved at once if they fit a 32nd of the limit |

## Required by a changed promise, or by deleted code

- **The operator of the consensus simulation** declares only if every missing voter's log is really gone, they are more than a wide quorum can spare, and a voter has restarted or half are lost.
  Any other wait fails the seed, and a new phase requires recovery with no operator. The audit declares only on two, three or five machines, and requires the advice first.
- **It counts voters, and the promise counts machines.** Four machines with one demoted are three voters, and six with two demoted are four. So the operator also helps
  four machines that then lose a disk and restart, and six that then lose two. That follows from demotion. `docs/consensus.md` states it, in voters.
- **A voter whose port is closed only inwards** no longer forms a majority. That too is demotion's cost, and `limits.rs` requires the wait.
- **Leases.** Tests of third copies and mending now require the read itself, under the same or worse damage. One case is weaker: on disks with no room for a span,
  a lease used to outlast its retention on two copies, and now ends ([1490](../1490-a-lease-keeps-its-anchor.md)).
- **Exports.** Only a path or URL is compared with its manifest. An export that is replaced under a Dataset which the user opened is no longer noticed, and neither is a lost chunk in plain arrays.
- **TLS.** Tests of proofs, logins and labels went with their code. Their successors still require that a stranger hears no token. Only the mock servers of `test_transport.py`, and the switch's own test, use plain HTTP.
- **Racks.** Two tests of cones now count by sender, and one of wrong bits waits for its receipt; all three are as strict. With labels, the simulator takes the number of voters from the ledger that it checks, so only the scenarios of racks pin that number.
- Gauges, rivals, the witness, `as_in_0_2`, the read guard, provenance and `preempt` are gone with their tests. Every other test of c66de0be that is gone was renamed, or was of the archive's release.

The shared models of the cluster and power-cut tests now state a quantum, so they keep their bits. They therefore do not exercise the default, exact sum.

## The checks of 1140 and 1340

| check | verdict |
|---|---|
| the operator removes the former node of a host | put back on fewer than five machines. It stays where a drain would leave fewer than four voters of five machines, which the changed P50 requires |
| the operator declares for a pair | required by the changed P25 and P42 |
| the operator gives new seeds | beyond the model: neither side has an address of the other |
| the operator empties a foreign folder | required by P54 |
| a machine that a disk has left, or that was destroyed as it drained, is removed | required by P44 and P50: it may only be down |
| a fork's fourth copy is given up | required by P58 |
| a drain ends with no leader; it is judged by the node's ledger; a node leaves beside its host's lost voter | required by P51 |
| one refusal of a tag; a cell that is read twice | required by P61 and P9 |
| one open call to each removed member | **not put back.** P53 needs the calls, but not all at once. They are 64 at most |

The injector of broken chains is harsher than before [1244](1244-damage-that-relied-on-a-fourth-copy.md), so it needed no change.

## Read last, by another who did not change them

| test | verdict |
|---|---|
| the probes' readings through kills ([1403](1403-expiry-waits-for-repair.md)) | accepted. It requires a later anchor, and waits for it. No document gives expiry a deadline, and the faults and the comparison are the same |
| a rebuild asks each holder once | stricter: it checks each pair of nodes, and not a total |
| edges are decoded first | as strict. It now also leaves out a leader that computes a cone itself |
| two results for one block | as strict. It waits for the wrong receipt, which it assumed after 250 ms |
| a new leader awaits few samples | the old form was wrong: it added up two leaders' requests. The first replacement missed requests that are repeated promptly, so it now bounds those for each leader too. It fails without the limit (639 overdue), and with such repeats. Why the leader changes under hung reads was not examined |
