# 1087. Who attacked each of the thirteen security fixes

Status: current

Area: security and limits

[932](932-the-thirteen-bugs-checked.md) has each bug's test, and how it failed without its fix. These are the attacks, each by someone who did not write the fix.
Six fixes had been only read. They were now staged on real processes.

| bug | fix | attack | outcome |
|---|---|---|---|
| a revoked token makes changes | 729 | a held-back declaration of lost voters; models that are compiling | broke: 735, 741 |
| the token goes to a stranger | 783 | relays, a restarted node, a closed socket | broke: 733, 740, 928 |
| connections hold buffers | 722 | 2,000 connections with 12 waiting challenges of 13 kB each; 2,000 with 100 unread files each | held: 184 and 41 MiB, of 256 |
| JSON exhausts memory | 723 | unread refusals, long lists, the status | broke: 736, 929 |
| ledgers fill outside the quota | 730 | batches beside an endless run | broke: 739, 925 |
| a module with no loop | 721 | signatures, false progress, native code | broke: 738, 931 |
| a slow aggregate | 720 | the same model on four grids that are one or two cells wide, up to 4 million long | held: no thread computed after the deletion |
| readable files | 725 | a umask of 0; a folder that was made readable, with a linked file | broke: [1086](1086-a-linked-file-stayed-readable.md) |
| changes with no log line | 724 | a full queue, a padded path | broke: 735 |
| forks in progress | 730 | four rounds of 48 forks under one name, at three nodes, half of them hanging up | held: she stayed within her limit, and the forecast's batch was taken |
| a waiting read | 726 | 150 reads of windows of an old commit, each of which needs a cone | held: every node served the forecast, and another user's batch was taken. Her own reads had not ended after 100 s, on busy cores |
| a reader's cones | 727 | a lease that an administrator shares | broke: 737, 930 |
| refused reads | 728 | four users ask for 64 MB again and again, and hang up after 50 ms | held: another user's read took under a second |

An operator who makes the cluster folder's `token` or `ca.key` readable keeps those modes. Stratus writes them private, and does not change them later.

The attacks on 933, 934 and 935 are in [1084](1084-the-dashboard-under-another-name.md), [1085](1085-a-retention-took-the-pools-room.md) and [1081](1081-no-records-over-a-fallen-limit.md).
