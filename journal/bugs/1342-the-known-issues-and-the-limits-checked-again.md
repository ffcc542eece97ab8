# 1342. The known issues and the limits, checked again

Status: current

Area: checks and costs

Somebody who wrote none of them compared the README's known issues with the journal, and read what has changed in the documents since [974](974-the-documents-and-the-journal-checked.md).

## Why each known issue stays

"No time" means that no fix was built, because what it needs could not have been built and checked before this release. None of those loses data or gives a wrong answer.

| known issue | evidence | entries |
|---|---|---|
| a leased commit whose chains are damaged alike | more copies were tried, and filled the disks | 1107, 1240 |
| a wide cone on full disks | narrowed three times. No time for a replay in memory | 713, 717, 1063 |
| a run beside a slow one | one whole wait is unavoidable. No time for the rest | 1021 |
| a large batch beside a large run | no time | 1264 |
| a tag behind readers of older commits | no time | 1266 |
| a fourth copy beside three damaged ones | two histories, and an attempt failed. Reading the three first would narrow it, and was not built | 1244 |
| an old log with no exact witness | narrowed | 1214, 1215 |
| a folder whose file system took no new file | the cost of 1202 | 1213 |
| the tail of a switch beside a sink | caused by 1302, whose bug was worse. No fix was built | 1312 |
| several readers pass `--memory` | an attempt failed | 1261 |
| many small batches pass `--memory` | no time | 1263 |
| a token that is given to curl | no fix is possible | 927 |
| forged refusals; a wrong token beside stopped nodes | two histories each | 1281, 1331 |
| the losses with a snapshot, or with the original of a moved folder | two histories each | 610, 1204 |
| an empty disk under a down voter's label; six voters | two histories; the one other rule loses more | 1009, 1204 |
| a silent voter and a restart; exchanged addresses; a restarted pair with an empty disk | two histories each | 610 |
| four voters with two empty disks | two histories after a restart. Otherwise an attempt failed | 874, 1006 |
| two restarts beside a dead voter | two histories | 624 |
| a firewall; a pair and a former disk; a drain; a moved node | two histories each | 874 |
| a copied folder beside an empty disk | two histories | 1141, 1200, 1201 |
| a lost log and exchanged addresses | an attempt failed | 1010 |
| a copy from before a restore | two histories | 1343 |
| the same copy passes its health check | no time | 1361 |
| a refused folder of 0.2.0 | an attempt failed | 882, 1006 |
| the sums that lose a source, or stop | each has a twin that the same rule would decide wrongly | 941, 1302 |
| a proxy that hides the old client | no fix is possible | 963 |
| an export of 0.2.0 in memory | narrowed. The rest equals a sound state | 1129, 1321, 1330 |

## The 19 limits of 0.2.0

| limits | now |
|---|---|
| N1, N2, N3, N5, N14, N18 | gone from the documents |
| N4, N6, N8, N9, N10, N11, N13, N17 | known issues. The line of N13 lacked the node with a new disk and address, and now has it ([1340](1340-the-older-checks-and-an-unaided-recovery.md)) |
| N7, N12, N16 | shown unavoidable in 874, 974 and 689, and listed in `docs/promises.md` |
| N15 | gone, but for leases that outgrow the disk ([910](910-a-leased-commit-gets-a-third-copy-before-it-expires.md)), and the first known issue above |
| N19 | **not gone.** The documents promise the bound again, and two known issues break it |

## What is no longer true in 854 and 974

- The two known issues of N15, and that of `copysign`, are fixed. N19 is as above.
- A pair with a former disk has since been shown to need its wait.
- No token sees whether a forecast that it may not read is stalled (1082).
- 974's table of known issues gives way to the one above.

Their other narrower statements stand, so [1141](1141-what-is-weaker-than-in-0-2-0.md) is still right that some promises are weaker than in 0.2.0. These have come since. Each is the cost of a fix.

| now | in 0.2.0 | entry |
|---|---|---|
| an upgrade or a restore that lacks one of three voters' disks, or two of five, needs `stratus declare-lost`. It is a known issue | it went on, and could lose commits | 1200, 1201 |
| a voter that restarts on a file system that takes no new file waits beside an empty disk | an old copy could pass for it | 1202 |
| an administrator's large windows wait for the runs, and can get 429 | they passed `--memory` | 1145, 1261 |
| a wrong token beside stopped nodes can raise `UnavailableError`. It is a known issue | two refusals were believed | 1331 |
| some edited copies of an export, and arrays that may be packed, are refused as an initial state | lost chunks and packed values were taken | 1320 to 1323 |
| a user at the limit of their disk has runs paused, and blocks left undivided | the quota was passed | 1080, 1092 |
| a few more forms of Python are refused, some of which were right | they could give another answer than Python's | 1100, 1101, 1103, 1106, 1284 |
