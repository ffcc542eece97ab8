# 1862. Racks at 48 nodes, and what fresh seeds found

Status: current; [4108](4108-dark-and-cut-racks-at-48-nodes-end.md) repeats the runs that were stopped

## A rack fault on one machine

`python -m bench --nodes 48 --racks 6 --shares 16`, on an idle 32-core VM with 78 GB of disk. One run each; the target is 1.5 calm cycles. Every run that ended was right.

| commit | fault | over calm | reads |
|---|---|---|---|
| aad5e780 | another rack destroyed | 1.02 | none failed |
| aad5e780 | the leader's destroyed | 1.75 | 26 took over 30 s |
| aad5e780 | the leader's cut off | 1.77 | one took over 30 s |
| aad5e780 | either without power, or another cut off | stopped after 200 s | a read of the check had not ended in two of them |
| 97951027 | the leader's destroyed | 0.90 | none failed |
| 97951027 | the leader's without power | 2.10 | none failed, and the slowest took 29 s |
| 1347e022 | the same | cycles of 16 and 21 s, where calm ones took 15 to 18 in other runs | none failed, and the slowest took 4 s |

The slow run of 97951027 adopted five times as many plans in three cycles as the quick one did in two. Our guess is a feedback: the disk's budget ends leases, their readers start a replay,
and a second run halves that budget. With 24 nodes, two shares and 10 GB it did not show, so the guess is untested.

## Seeds

Of 4,000 fresh seeds of the simulator on eb704a4e, at 3.8 processor seconds each, two waited in vain for a lost voter to be replaced.

| seed | cause | outcome |
|---|---|---|
| 1799426093162690 | A voter took the address of a lost machine's other node, and the leader then asked for two voters at one address | Fixed. A member that is down stands for its machine's voter, whoever has its address |
| 1799425805841621 | Racks of 4, 1 and 1 lost a small rack. Its vote could only go to the large rack, which could then commit alone | A limit, as in [1503](1503-a-drain-beside-a-rack-that-is-down.md). The simulated operator removes that machine, and a scenario requires both the wait and its end |

## A rescue that was refused

Under heavy load, a test wiped four of five voters, and `stratus rescue` said that one log was enough to go on. It compared the logs with the ledger's list of voters,
which has only those that were ready, and can be short. It now counts the voters that the log names. The cause was read from the code; the failure was not staged again.
