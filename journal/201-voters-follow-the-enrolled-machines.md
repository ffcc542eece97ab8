# 201. The number of voters follows the enrolled machines

Status: current

## The problem

[113](113-voters-that-are-down.md) counted a machine that was down only if it had a seat. Of six
machines, the one without a seat was switched off, and a voter was drained. Five machines were enrolled,
but the leader found four candidates and chose three voters. Two lost disks then stopped the log for good,
although five machines are promised to survive that.

113 also let three voters become two while one was down. That is how ordinary clusters reached the rule
for pairs that [200](200-voter-ids-are-never-reused.md) removes.

The simulator missed this for the second time, and for the same reason. Its check counted only machines
with seats, and its fault injector skipped any damage that the present voters would not survive.

## The rule

The number is five, three or two, from the enrolled machines alone. Live nodes fill the seats first, then
the present voters that are down, then those that are draining. So a drain waits while the only successor
is down. Consensus drops a voter only while enough others remain, which replaces its two conditions on
addresses.

A join could also lower the number. A node that started at another member's address removed that member,
so two machines that swapped addresses made five machines four for a while. If the joining machine is
already enrolled, the other member is now only marked down.

## Four machines

A machine that is down cannot be recruited. If a fifth machine joins while the fourth is down and has no
seat, only four voters are possible.

| option | result |
|---|---|
| Stay at three voters | Two lost disks lose the log |
| Always give four machines four voters | After one machine is destroyed no spare can take its seat, so a second failure stops a cluster that goes on today |
| **Four voters only in this case** | Two lost disks lose no commit. The remaining two go on with `--lost-voter` |

## The price

Three voters with one down no longer survive a restart of another until the third returns or is removed.
That costs time and no data.

## The simulator

The injector allows one lost disk once the status has shown two voters, and two once it has shown five.
Only a drain or a removal lowers that limit. It no longer asks whether the voters would survive. Two
hosts can now swap addresses at any time.

With the old rule put back (`tests/planted/five-machines-have-three-voters.patch`), seed 41 was the
first to fail.
