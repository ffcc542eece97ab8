# 9700. Two rooms and a witness

Status: current, except that a room that is out no longer excuses expiry or seals ([11700](11700-what-waits-for-a-room.md))

**Problem.** Labels counted only from three racks on. With two rooms, about 30% of blocks had both copies in one, and the loss of either room stopped the forecast.

## Copies

Two labels now count, so the rule for racks applies unchanged: no rack has all the holders of a value. Two things differ from three racks.

**The loss of one leaves no second.** The old rule would refuse batches, and keep every anchor, until the lost machines were removed.

| option | outcome |
|---|---|
| refuse batches until an operator removes the room | the forecast stops, which the witness is there to prevent |
| waive the second rack once the room is down | batches wait for 10 s |
| waive it once no node of the room answers | with rooms of two machines and one, a random seed stopped all batches by one failing disk |
| **waive it once no node of the room answers and can write** | chosen |

The waiver is only for confirming and for expiry. Repair and the release of surplus copies use the strict rule. Otherwise a room that came back from a power cut would find all its copies surplus, since the
other room had three of each, and would discard them just before it joined.

**No third node suits both holders.** If the runner is lost, the third must be in the runner's room, and if the second holder is lost, in the other. With the first two present nodes as holders, every single loss would
wait for a new plan. So the four ranked nodes alternate between the rooms, and a placement takes as second holder the next present node at an odd distance. If a plan does not alternate, the old check still replaces it.

## The witness

It is a member with a flag, and a rack of its own. A separate table of witnesses would have left the data's rules untouched, but joining, health, seats, drains and the status would all have been written twice.
The flag makes `is_staying`, `is_schedulable` and `has_machines` false, so code that does not know of witnesses leaves them out.

Rooms of 2 and 2 votes with a witness are three racks of 2, 2 and 1, so trios and demotion need no change. Three of the five are a majority, so no entry waits for the witness.

**It has to be able to lead.** An entry can be on the two voters of one room and the witness. When that room is lost, only the witness can win. It stands last, and hands over like any leader that takes no work.
It is never asked to take over because nodes cannot call the leader: when the link between the rooms is cut, both can call the witness, and leadership would move for ever.

## Without a witness

| option | outcome |
|---|---|
| two votes in each room | every majority spans the rooms, but a power cut in either stops the forecast, and only one voter may fail at a time |
| a trio in one room, and two votes in the other | the same, since a trio commits nothing alone |
| let such a trio go on alone after a while | the small room could then be declared the survivor and lack commits. That is a new kind of quorum, and an unsafe one |
| four votes and three, as before | the four commit by themselves, so their loss can take confirmed entries |
| **four and three, and the leader holds back acknowledgments until the other room has the entry** | chosen. Quorums are as before, and the loss of the larger room needs `stratus rescue`, which then finds every entry |

The membership records each voter's rack. Had the coordinator told the consensus layer, a new leader would have committed its predecessor's last entries before it knew of the rooms.

## Measured

`python -m bench.disturbances far-witness lost-room`: eight nodes of one thread and a witness on a quiet AMD EPYC of 32 cores, two shares. Each figure is one run.

| | |
|---|---|
| nine cycles with the witness 40 ms away each way, over nine with it near | 0.97 |
| the longest gap in commits when the leader's room falls silent | 2.7 s, 2.6 s |
| the same for the other room | 1.9 s, 1.6 s |

The proxy delays only the connections that are made to the witness, which carry the log.

**Tests.** `scenarios/two_rooms.rs`, `consensus/tests/simulation/rooms.rs`, `tests/cluster/test_rooms.py`, and the audit's scenario `rooms`. One random seed in eight has a witness.
