# 1486. Spans, surplus copies and the older suspicions, staged

Status: current

Area: checks and costs

Somebody who wrote none of this code staged each case in the simulator, on six seeds unless the table says otherwise.

## What showed

| case | before | the rule now |
|---|---|---|
| one machine of three stops, on disks of ten states each | every seed lost a lease whose commit could be read. The room for spans counted only live machines, so it shrank just when a span was needed | a machine counts until it is removed. Meanwhile its absence can make a span take more than a quarter of the others' room |
| [1143](1143-a-new-leader-passed-its-memory.md): holders do not answer, with 900 parcels and one seed | 576 requests for samples were open | each lane has one new request and one overdue. Other overdue ones are cancelled, and wait. Retrying in the first lane would put new parcels behind absent ones, and never finish a read of over 1.5 s |
| 1230: many fields, little memory and full disks | every seed was refused, since no piece under 1,024 cells was tried | a piece is halved until its answers fit |
| a node drains while its former self is down | the drain waited for an operator. The former node took the machine's seat, so the voters could not become fewer | a member that is down stands for its machine's voter only if that voter is not running |
| seed 148500019, the one failure in 200 random seeds: nobody can call a leased block's last holder | the read never ended. The holder failed every trial, so it stayed "slow", and only nodes that are up were blamed for links | a slow node with a failed link to a node that is up is partitioned |

## What did not

- **Spans**, with a model that reads statistics, and with assignments, ended batches and sealed records: in a fork whose parent is deleted, on both sides of a tag that is forked
  and removed, after a wrong replay, and when the lease lapses during its replay.
- **A drain** whose node has the only sound copy of four.
- **1222:** a slow node that sleeps from a stopped replay into the next. The scenario does not force a late block, so that half remains a suspicion.
- **1223:** a failed link to a leased block's last holder while every disk is full.
- The code of **1251** (remnants) and **941** (the growth of small sums) is gone, but for what reads old entries.

A lease across an upgrade was only read, since the simulator runs one format.

## Still open

Seed 148600056 failed, of 100 more, before the racks changed the seeds' histories. A machine had two nodes. Its voter lost its disk and is no longer a member, and its other node is down.
`down_on_voting_machines` takes that node for the voter at a new address, so the leader wants one address and the log keeps the other. The six live machines all vote.
A drain may then wait, since the old address is not accounted for; that was only read. Neither the rule nor the check has been changed for it.
