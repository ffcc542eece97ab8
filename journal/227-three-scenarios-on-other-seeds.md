# 227. Three scenarios that failed on other seeds, and three looser tests

Status: current

Each scenario runs on six seeds. Three failed on others, and in two of them the system was at fault. `STRATUS_SEEDS` and
`STRATUS_FIRST_SEED` now choose the seeds, so that a new scenario can be tried on more.

## A rebuild was given up for a slower replay

`crowded_observations_do_not_prevent_a_small_read_or_a_rebuild`, seeds 15 and 61. The lost block was the crowded one.
Its rebuild needed 27 s. After 20 s the leader gave up and began a replay of iterations that had taken 29 s.

The leader estimated a replay as the number of iterations times the usual time of a recent one. Here the first six
iterations had all the observations, and the leader was new, so the usual time was its default of 1 s. Our first reading
was that the test asked for too much, since a rebuild that "would be slower" may be given up. But it was not slower.

| option | why not |
|---|---|
| never give up a rebuild that is under way | a slow or cut-off helper would stall the run, and the health monitor sees no steps to judge it by |
| a larger multiple of the same estimate | passes these seeds only through the default of 1 s |
| **record each commit's processor time on its busiest node** | chosen: 1 to 3 bytes a commit, and a new leader has it too |

A rebuild is admitted if it costs up to two nodes' shares of a replay, so it now also gets twice the replay's time.

## Low speeds never rose if half of the nodes had them

`a_mended_disk_gets_its_share_back_where_speeds_cannot_be_compared`, seed 42. Two nodes of four had speeds of 5% and 9%.
Speeds were revised only if the node itself or the median node was busy. The median node was one of those two, and nearly
idle, so they stayed at those speeds for good. A speed below 1 is now revised whenever any node is busy.

## The test of full disks was wrong

`while_most_disks_are_full_the_leader_stays_and_a_disk_with_room_works_at_once` freed four disks of six during a run, and
required after each that the leader stayed. As journal 184 found, the run can log 128 entries before the fourth, and then
most disks no longer count as full. The test now does it twice. With the run cancelled, all four disks are checked on
every seed. With the run going, the first two are always checked, and the others while fewer than 128 entries have been
logged. The test counts those itself. On its six seeds all four are still checked, and on 34 of the first 40.

## Three tests that were looser than at 0d2d0f4

| test | now |
|---|---|
| `a_seed_replays_its_history` had left `make test` | restored, on 106 seeds where it had 16. It needs the seeded build of journal 116; without that, one seed in 250 differs by chance |
| the simulator checked that nothing is *started* beyond the request, where it had checked what is *opened* | both are checked |
| the simulator's recovery acts as an operator | kept; see below |

The old recovery required a cluster to recover unaided in two situations where it must not.

- It expected a cluster to make do with fewer copies and voters once machines were destroyed. A cluster cannot tell a
  destroyed machine from one that is cut off, and shrinking by itself acknowledged batches on too few machines
  (journals 113 and 118). A machine now counts until it is removed.
- It expected disks of 512 KiB to accept any work. Accepting it could leave no room to recompute a retained commit
  (journal 119), so such work is now refused.

The operator does only what `docs/guarantees.md` tells an operator to do, and only when the cluster needs it: disks grow
after a refusal or a pause, and a machine is removed once it is destroyed and too few are left. A cluster that stalls without
saying why still fails. A refusal that comes too early would pass here; the scenarios in `room.rs` bound that.
