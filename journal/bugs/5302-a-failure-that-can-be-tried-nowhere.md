# 5302. A failure that can be tried nowhere holds up the cycles

Status: open

Area: the cycling service

**Who found it.** A review of the fix [4405](4405-no-fork-fitted-and-cycles-stopped.md).

**How it showed.** No fork fitted, and the state was beyond the service's memory. After bad files in two cycles in a row the service exited. After a failure that named no file, it waited.

**Cause.** Only a trial tells a bad file from a spoilt state or from its good neighbours, and a trial needs room for an iteration somewhere.

**Fix.** In part. The service now waits in both cases, says what to do, and goes on by itself once there is room (P58). The wait stays open. These were considered, and not built:

| option | why not |
|---|---|
| Set files aside until the iteration passes | `set_aside` cannot be undone, so good files would be lost |
| Exempt trials from quotas | It breaks P61, and full disks have no room to give |
| Run `reference` on tiles | It has no notion of a part of a grid, and statistics, stages and random numbers depend on the whole |
| Lend the failed run's reserved room to its fork | It needs a new kind of reservation in the ledger. This is the one to try next. It does not help where the quota of simulations is the limit |
| Set all the cycle's files aside, and send them again one at a time under new ids | The failed iteration has started, so they would join later analyses. An id would no longer be its file's name, on which counting once rests |
| Keep the trial's cells in mapped files | `reference` and its kernels allocate their own arrays, and the service's disk need not hold a state either |

**Test.** `test_a_failure_that_can_be_tried_nowhere_waits_for_room`. `test_cycles_go_on_although_a_trial_fits_nowhere` is expected to fail.

**Later.** A failure is no longer believed untried ([7600](../7600-one-sound-state.md)). Before its first cycle the service now runs one trial in a fork, unless its own memory is enough, and refuses to start if that does not fit.
The test is `test_a_service_with_no_room_for_a_trial_does_not_begin`. A later start is not refused, since only cycles free room.
An idle fork would hold the room. But it would take that room from the forecast's own anchors and inputs, be archived, and count as a stopped forecast in the alerts. So the wait stays open if the room goes later.
