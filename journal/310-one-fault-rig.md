# 310. One fault rig on real processes

Status: current

## The problem

There were two rigs, `tests/faults` (journal 32) and `tests/audit` (journal 60). Each had a proxy, a nemesis, a recorder
and a checker. `tests/faults` changed by one line while the engine grew by 40%, and `make test` ran only three of the
audit's faults. The audit stays, because its checks share no code with the engine.
`git show 540a3da:tests/faults/nemesis.py` shows the other rig. That commit was the last to change it.

Before the change we ran both as they were, on eight cores, against this release's voters, restores, calls and drains.
`tests/faults` passed its 29 tests. The audit found no violation in 59,865 requests and 50 faults
(`make audit ARGS="--seed 1 --duration-s 480"`).

## What moved

| from `tests/faults` | in the audit |
|---|---|
| `kill_the_leader_and_its_heir`, `kill_a_majority`, `crash_again_and_again` | `kill_successive_leaders`, `kill_majority`, `crash_repeatedly` |
| `pause_until_given_up`, `stutter` | `pause_until_down`, `stutter_all` |
| `destroy_two_machines`, `tempt_an_old_disk_to_vote`, `flip_bits` | `wipe_behind_cut`, `roll_back_in_majority`, `flip_bits_while_running` |
| `mayhem`, `crash_while_draining`, `replace_a_node` | `overlapping_faults`, `crash_while_draining`, `join_during_crash` |
| a node that is cut off one way must answer nothing; flapping of up to half the nodes | `lasting_cut`, `cut_flapping` |
| requests that wait for a node that wakes or has an old disk | `Load.ambush`, `FaultInjector._ambush` |
| the Python client, with failover, and reads in two windows | `python_client.py`. It also sends the batch of every wait for progress |
| batches around one cell | `workload.hot_spot` |
| each digest equals the reference's; the history has no gap; a minority accepts no run; no log has a panic | `promises.py`, each with a mutation |
| a settled cluster has every node up, and every voter following | `FaultInjector._is_whole` |
| the two tests of refusals, three machines, and the soak | `test_faults.py`, under the audit's load and checks |

Two faults are new: `swap_addresses`, and `restore_all`, which runs `stratus restore` on every folder. So is a check of
promise 7: a client raises a retention under `Stratus-Call`, and sends its earlier calls again at random nodes.

One thing is lost. In a cluster of 12, the old rig started a second, larger simulation to see a new node get blocks. The
audit requires that only in clusters of up to eight nodes, which is where `make test` ran it.

## The cost

`make test` injects each of the 53 faults twice, on seven nodes, as it did for the old rig's 25. A test takes about two
core-minutes, since the audit's load is heavier and its arithmetic is NumPy. We kept that load: a lighter one would have
been a second workload to maintain.

## Two failures in the first runs

- `fill_all_disks`, in both runs. A simulation was created, every disk then shrank to 1 MB, and its first piece got 507.
  That is the documented response, and the rule is older than this release, but the checker's table lacked the case. It now
  accepts 507 for a piece during that fault only. A mutation requires that it is rejected at any other time.
- `cut_one_way`, in one run of two, on eight cores with a load average of 80. The wait for `lacking_copies` to be 0 at every
  node timed out after 180 s. Repair never stopped: the count fell from about 150 to about 15 every ten seconds, and a new
  anchor, tag or fork then raised it. Repair copies for a fifth of the time while iterations run, and the guarantees say
  that such a run may seldom show 0. Resting the load would also hide a repair that starves, so the test is unchanged.
  It can fail like this on a machine that is ten times oversubscribed.
