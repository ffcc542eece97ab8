# 131. Mark a simulation failed when its work keeps crashing nodes

Status: current

**Problem.** Nodes derive their work from the ledger. If a simulation's work hits a bug that aborts a node, the node that takes
over aborts too, and each aborts again when it restarts. Validation removes the cases that we know. This is for the others.

The opposite mistake is as bad. The forecast is at work during nearly every kill and power cut, and must never be blamed.

## Options

| evidence | why not, or why |
|---|---|
| The leader counts the nodes that die while a simulation has iterations open | Three kills in one cycle would fail the forecast |
| A node writes a marker before each step, and removes it afterwards | `kill -9` leaves the marker too, and every step pays for a write |
| **The crashing thread writes the marker, from a signal handler** | Chosen. A kill or a power cut runs no handler, and it costs nothing until then |

Only the last was built. Each thread knows which simulation it is working for, and tasks and jobs inherit that. So it covers
steps, the worker's tasks, loading a kernel, and the leader's planning. A signal that `kill` sent to the process is not counted,
since the system delivers it to any thread. The next process reports the marker before it joins.

Three crashes within ten commits mark the simulation failed. At most two may come from one machine, whose hardware may be the
cause. Each carries its process's number, so one that is reported twice counts once. The mark is the ordinary failure of a
simulation: its commits stay readable, and it can be forked. `stratus clear-failure` removes it.

## What it cannot see

- **The out-of-memory killer** sends SIGKILL. We considered comparing the cgroup's count of such kills across a restart. But
  the count does not say which simulation took the memory, and the forecast is the likeliest to be running. So the cause is
  prevented instead. A step could take 2 GiB of state and 2 GiB of totals on each thread; now the steps that need over 64 MiB
  share half of the node's memory, and one that does not fit fails as a model.
- **Crashes outside a simulation's work:** in applying the log, in the disk's threads, or in answering a client or another node.
- **Forks** start with no record, so a user who insists can cause three crashes with each, until their token is revoked.

`tests/cluster/test_costly_models.py` sends SIGABRT, SIGSEGV and SIGBUS to real step threads, and SIGKILL and SIGABRT to whole
processes. `cargo test -p stratus-simulator stopping` covers the counting.
