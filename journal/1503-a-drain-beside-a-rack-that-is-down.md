# 1503. A drain beside a rack that is down has to wait

Status: replaced by [1910](1910-a-draining-voter-passes-its-vote.md)

**The problem.** Racks a, b and c have 4, 2 and 2 machines, and c is down. The voters are two of a and two of b. A voter of b drains, and waits until a machine of c starts or is removed.
That breaks the promise that a drain ends whenever two other machines stay.

Until the drain, every entry of the log is on three disks in two racks, and any one more machine may fail. Afterwards one running machine is outside rack a.

| voters afterwards | what is given up |
|---|---|
| three of a, and one of b | an entry can commit in rack a alone, so losing that rack loses commits, although c was only switched off |
| two of a, and one of b | the same, and an entry is on two disks |
| one of a, and one of b | an entry is on two disks, and either machine's failure stops the cluster |
| three of a, with a quorum that must include b's machine | that machine's failure stops the cluster |

No choice keeps all three properties: a quorum either includes the one machine outside a, or does not.
The wait loses nothing, and the operator can end it, so it stays. Removing c's machines says that two racks are all there is, and no promise about racks is then made.
