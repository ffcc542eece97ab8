# 1143. A new leader passed its memory

Status: current

Area: checks and costs

**How it showed.** In the check from outside, with nodes of 128 MiB and 10,000 small batches (seed 7492405). Two nodes reached 150 and 159 MiB, each within a tenth of a second of becoming the leader. That breaks P60.

**Cause.** The planner needs a sample of the keys of every parcel. A new leader has none, and asked for them all at once. Each request takes about 10 kB, which nothing reserved.

**Fix.** The requests take turns in 256 lanes (`coordinator/key_samples.rs`). One that has no answer after 1.5 s leaves its lane and goes on, so parcels whose holders are away delay the others only that long.

**Test.** `test_a_new_leader_asks_for_the_samples_of_few_batches_at_once`. With 4,000 batches the new leader grows by 8 MiB, and by 37 MiB without the fix.

**Cost.** With thousands of parcels, a new leader's first plans may lack some samples. That changes no bit. It was not timed.

**What remained.** Requests whose holders were all away still added up, by 256 in each 1.5 s, until [1486](1486-suspicions-staged.md).
