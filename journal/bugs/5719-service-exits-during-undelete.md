# 5719. `stratus cycle` exits while `undelete` brings its forecast back, and asks for `--initial`

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: crash or hang (cycles stop until a restart, which systemd's unit does). Also in 1fa55793.
Promise: P162, P172; cycling-service.md: "It waits for a cluster that is unreachable or is being restored".
How it showed: first with no pause, in a random run on a tiny grid. Delete the forecast; the service waits ("trying again"). Run `archive undelete`. The service exits with 1:
"forecast has no initial state yet. Give `initial=`, or --initial." That happens whenever one of its tries (one a second) meets the loading of the state, so always for a large one. The script pauses the service to line that up.
Control: its next try comes after the undelete. A try during the later replay is fine too.
Cause: `_open` (python/stratus/service/cycles.py, `define(cluster, False)`) goes on with a simulation whose status is `restoring` and whose `committed` is None. client/cluster.py:202 raises InvalidError, which is not in `PASSING`.
