# 1216. Attacks on 1210 and 1211

Status: current

Area: voters and members

Each ran once on three real nodes, with [1215](1215-the-witness-knows-how-far-the-log-got.md), and ended with a restart of all nodes beside one empty disk. None broke.

| attack | result |
|---|---|
| [1210](1210-a-voter-began-with-no-witness.md): a new voter's tmpfs gets its inodes back one at a time | With a log and no witness it was not healthy. It then got one, and the cluster went on |
| [1211](1211-a-stale-witness-outlasted-its-cause.md): a tmpfs runs out of inodes, and gets them back while the cluster is idle | The stale name went, and the cluster went on |
| 1211: the idle check removes the stale name, and an old log is then written into the running voter's file | It waited |
| 1215: a tmpfs is full of data until the node stops | A sound folder went on. With an old log in place it waited |
| 1215: folders of the build before it | The cluster went on |
