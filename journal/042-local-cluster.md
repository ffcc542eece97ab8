# 42. A local cluster: no orphans, and ports that stay put

Status: current

## No process is left behind

`atexit` does not run when Python gets SIGKILL, which is how notebooks and test runners often end.

| option | |
|---|---|
| `PR_SET_PDEATHSIG` | fires when the starting *thread* ends, and needs a `preexec_fn`, which forces a slow and unsafe `fork` |
| each node watches a pipe | a paused node watches nothing |
| **one shell watches a pipe, and kills its process group** | works for paused nodes, costs one idle `sh`, and the node needs no code for it |

The nodes join the shell's group, which also keeps Ctrl-C from reaching them. A forked child would
hold the pipe open, so an after-fork hook closes it. `stratus up` writes "stay" to the pipe, and only
once the cluster is ready, so an interrupted start leaves nothing either. The launchers use the same
shell. A temporary cluster's folder does stay behind after SIGKILL.

## Ports

A node's address is its identity, so it needs the same port after a restart. A port from `bind(0)`
is ephemeral: while its node is down, any outgoing connection may be given it. Probing for a free
port outside that range is not enough either, since the ports of a *killed* node look free to a
cluster that is starting beside it. So clusters claim runs of 16 ports, under a lock, with a link to
their folder. A claim needs no process to hold it, and lapses when the folder is deleted.

## Starting

The founder starts first, and the rest all at once. Ready means that every node has joined and the
voters are in place. On a 32-core Xeon VM at load 90 to 120, for `stratus.LocalCluster(n)`:

| nodes | start, s | stop and delete, s |
|---|---|---|
| 16 | 1.0 | 0.04 |
| 200 | 1.5 | 0.5 |
| 1,000 | 9.2 | 5.1 |

`--found` may be given only once, yet a first start can be cut short before it has any effect. The
folder records when the cluster first became ready. Until then no client can have used it, so a
second attempt wipes the nodes and founds it again.
