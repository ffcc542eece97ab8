# 1338. Attacks on 1324, 1325, 1328 and 1330 to 1332

Status: current

Area: the client

| fix | attack | outcome |
|---|---|---|
| 1324, 1325 | an export that changes after the hashing, beside noise | [1335](1335-an-export-beside-noise-changed-during-its-load.md) |
| 1328 | sound exports over HTTP, in open and closed zip files, behind a link, and exported again or given other modes meanwhile | held |
| 1328 | a user's file in the folder | [1336](1336-a-log-in-an-export-stopped-its-restore.md), [1337](1337-a-users-file-hid-an-export-of-0-2-0.md) |
| 1330 | 13 sound copies and Datasets, each of an old and a new export | held, but for a copy without some fields, as below |
| 1331 | 7,220 new clients with new tokens, while one to five of five nodes were paused, killed or emptied | held: no `AccessError` |
| 1331 | a new client with a valid token, another cluster at two of its three addresses, and its own node paused | `AccessError` after 10 s, as below |
| 1332 | its lines against those of 0.2.0 | the same |

A copy without some fields cannot match its digest. If it has a chunk of zeros, it is the same as a damaged one, so its refusal stays. [Upgrades](../../docs/upgrades.md#scripts) now names it.

A new client cannot tell that other cluster from its own refusing a wrong token, which 1331 must report. This is the known issue of refusals at most of a client's addresses.

The script of the known issue of [1321](1321-zeros-of-an-old-export-in-memory.md) now tries each form that the README names, nine in all, and lists those that give zeros.
