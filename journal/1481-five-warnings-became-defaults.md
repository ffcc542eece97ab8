# 1481. Five warnings became defaults

Status: current

**Problem.** The documents warned of five ways to lose data or leak a token, and nothing prevented them.

| warning | rule | not chosen |
|---|---|---|
| `--found` left in a unit file starts a second cluster | `stratus found` leaves a file in the node's folder, which one start uses up, and a lost disk loses | a mark in the cluster folder comes back when a machine is installed again |
| a restore is undone if its folders are not emptied and marked | `restore --from` copies into an empty folder, which has two cluster ids until it is whole | renaming a draft fails on a mount point; emptying the folder for the operator deletes the newest data on a typing error |
| `ca.pem` lets a node pose as any site | name constraints permit `localhost`, `stratus.internal` and the domains given to `init` | constraining IP addresses, since a later Slurm job may run at any address |
| a pickle holds the token | it holds a hash, and each process looks the token up | a token for each pickle needs a request, and is still a secret in a file |
| a late request undoes a later one | deleting a simulation, removing a tag and setting a retention need `Stratus-Call` | requiring it for a revocation, which must stay easy and is safe when late |

A restore no longer looks for a later log in its folder, so `raft.label` is gone, with the false refusal of a folder of 0.2.0.

**Limits.** Disks are bound to the hash of `ca.pem`, so an existing cluster keeps its unconstrained certificate. The dashboard's relay removes the reason to
give it to a browser. A backup that is copied back by other means is still not marked.
