# 1291. Attacks on the newest fixes of quotas, links, the dashboard and the compiler

Status: current

Area: security and limits

Those of nodes were staged on real processes. Those of the compiler compared about 1,200 small models with plain Python.

| fix | attack | outcome |
|---|---|---|
| 1083 | a program at a stopped node's port alters a challenge; two such programs forge refusals | broke it (1280, 1281) |
| 1084 | Chromium opens the page under nine names for loopback | held |
| 1084 | a tab still has the token of 0.2.0's page | broke it (1283) |
| 1085 | a long retention is asked for 32 commits at a time, which is not checked against the room | held: it took 29 kB of 22 MB, and was refused at its next anchor |
| 1089 | with a nearly full pool, a machine is killed and returns with an empty disk | held: the limit did not change, and a waiting batch, tag, fork, run and creation all ended well |
| 1090 | a run waits over a fallen limit, the leader is killed, and a newer simulation's retention is shortened | held |
| 1091, 1160 | every file of a node is moved and linked | held: all became private |
| 1091, 1160 | another file is linked under a name that begins like a node's | broke it (1282) |
| 1100 | odd axes, indices and methods | no wrong answer, and one crash (1290) |
| 1101 | views and other names in generators, closures, loops and dicts | held |
| 1103 | 85 ways to make such an array or a number, and uses that tell them apart; masked constants | broke it (1284, 1287 to 1289). The masked sums held |
| 1161 | ranges and percentiles of narrow types and booleans | broke it (1285, 1286) |
