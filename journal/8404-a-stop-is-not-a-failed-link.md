# 8404. A stop is not a failed link

Status: current

**Problem.** After each of eight nodes had been restarted in turn, several had speeds of 0.2 to 0.5, and the cycles stayed slow.

**The cause.** A node that was told to stop dropped its open requests before it closed its connections. A caller takes a dropped request for a silent link, and reports that for 2 s.
The leader then declared the node or a neighbour partitioned, which cuts its speed to a twentieth. A new leader also overlooked the restart of a node that had not yet reported to it, and so held the calls that had failed meanwhile against it.

**The rules.** A node stops listening and closes its callers' connections first, so their calls end as they do when a process is gone. The leader notices a restart by the ledger alone.

| other option | why not |
|---|---|
| keep a partitioned node's speed | A link that really fails again would then hold up a whole share |
| hand the blocks over before a planned stop | A stop costs a takeover, as a kill does. It was built later ([9701](9701-a-planned-stop-waits-for-the-end-of-the-cycle.md)) |
