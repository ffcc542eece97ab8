# 5101. The room for a lease on a forecast is decided when it is granted

Status: replaced by [7500](7500-a-lease-gives-way.md)

## The problem

A lease lasts (P6, [4100](4100-a-lease-is-never-ended-for-room.md)), and keeps an anchor and a cycle's inputs once its commit has expired. The rule of 4749 gave each user one such span, and a second only within a quarter of the disks. It was wrong both ways:

- Four users with one Dataset each stopped a forecast on 3 x 50 MB in its fifth cycle, for as long as they read (P61).
- One user could not read a series of an idle forecast on disks with room for all of it ([5730](bugs/5730-user-cannot-read-forecasts-series.md)). Batches that never expire were counted too.

## The rule

`ledger/data/forecast_room.rs` compares the spans of all ordinary readers with what the forecasts leave once their retention is full. It refuses the lease that makes the difference. Ordinary users' new work leaves the granted room free.

| tried | what failed |
|---|---|
| count every lease | A read makes its lease anonymous, so it outlives its Dataset by a minute. Reading cycles one after another would be refused. The ledger now tells pins from reads, and counts the pins that are not released, and all leases on expired commits |
| readers get three quarters of the room | By the figures of 5730, its three retained cycles would still be refused. The quarter is now kept only once a reader holds an expired commit |
| granted spans count against the users' pool only beyond a quarter of the free disk | A user's batches then stopped the forecast in `users_cannot_take_the_room_for_which_leases_on_the_forecast_were_granted` |

`readers_with_one_commit_each_leave_the_forecast_its_room` shows the first case, and on real nodes the forecast now makes all its cycles.
The test of 4749 required a refusal on disks with room for both spans, which is 5730. As `a_reader_cannot_lease_more_of_a_forecasts_inputs_than_it_leaves_room_for` it requires that refusal on disks with room for one, where another user is refused too.

**Cost.** While other readers' pins take all the room, a commit after another anchor gets 429, which names a reader. With room for one span only, `state = sim.read()` in a loop must drop its old Dataset first.
Near their shared limit, ordinary users get 503 while the forecast is pinned.

## What stays

On disks with no room for even one span, a reader of an expired commit still holds up the forecast. Every retained commit must be readable there (P58), `sim.read` pins, and a pin lasts (P6).
When it is asked for, a pin that will be kept for hours looks like one that is dropped at once. So one of P6, P58 and P61 has to give way, and a wait loses nothing. It is a known issue, with a test.

The same wait follows if a forecast's inputs grow beyond those of its busiest cycle, if machines are lost, or if readers keep several commits alive over plain HTTP with no pin of their own.
