# 1140. The changed and the loosened checks, read again

Status: current

Area: checks and costs

Somebody who changed none of them compared each check with 0.2.0, and with its form before it was loosened.

## The tests of 967, 976 and 979

| test | finding |
|---|---|
| 967, the store's formats | as strict. The test of format 99 is the same, and format 7 is added |
| 976, `down_across_two_replays` | stricter: no wait, no choice of phase, and one more audit |
| 976, `joins_during_a_replay` | **deleted while it failed.** It is back, and the system is fixed ([1142](1142-a-node-that-joined-during-a-replay-kept-a-wrong-base.md)) |
| 979, power cuts, takeovers and plans | as strict. Every old assertion is there, on the same seeds, beside new ones |
| 979, two planted bugs | each patch now takes out more rules, so it is easier to catch. The narrower ones change nothing that a reader can see, as 979 says |

## Two rules of the audit were too loose

- It allowed a tenth over `--memory`, so it would have passed the 269 MiB of 256 that 0.2.0 documented. It now allows nothing. The mutation `pass_the_memory_limit` is one byte over.
- On small disks it accepted 507 for any change of an owner, a `cancel`, `untag` or `delete` too, and at any time for resuming a simulation. It now accepts only the refusals
  that the guarantees name. The mutations are `refuse_a_deletion_on_full_disks` and `refuse_to_resume_for_lack_of_room`.

## The five checks that 0.2.0 had loosened

| check | as strict as before it was loosened? |
|---|---|
| a wait of the audit takes 180 s | yes. It is 120 s |
| any request may get 507 on full disks | yes, for every request that the old rig made: in that test only a batch may. So may a new simulation and its pieces, which that rig did not send |
| `World::recover` declares every lost voter | yes. Only a pair's survivor is helped, as it has been since a82b8bf. With no declaration at all, seed 77100004 waits for ever: the simulator's model of consensus has no rule for a pair. The real one is tested with no operator |
| the operator empties a foreign folder, removes a node with a new disk and address, and gives new seeds | **no, though narrower** ([615](615-what-the-simulated-operators-do.md)). The first is forced by P54. The others stand for two known issues, the drain that waits and the moved node, whose scripts are expected to fail |
| the scenario of full disks stops after 128 entries | yes. All four disks are checked, with and without a run |

## The differences of 894, 914 and 917

These still accept more than 0.2.0 did. We counted how often 126 seeds from 77100000 needed each, on b756189b.

| accepts more | seeds | with the old rule |
|---|---|---|
| a fork's copy beyond the third is given up | 30 | it forbids the fix of N18 |
| a drain ends for lack of a leader | 1 | it forbids the exit that P51 asks for |
| a destroyed machine that was draining is removed | 1 | seed 77100060 never gets its voters. That machine now counts until it is removed, which keeps P44 |
| one call for each removed member | 0 | not put back: the calls are those of 615 |
| a vote with no disk and another address | 0 | the old rule was wrong |
| a stranded drain is judged by the ledger on which the node decided. 894 omits this; [862](862-a-second-look-at-four-changed-checks.md) has it | 0 | the old rule was wrong |
| `test_extremes.py` accepts one refusal of a tag | not run | the old rule was wrong, by 914 |
| the test of parts reads a cell more than once | not run | it counts every read exactly. The old rule forbade noticing a wrong state |

`age.rs` has its 10% again, and two more conditions. `accounts.rs` and `leaderless.rs` only add requirements.

We also read the change of [1020](1020-the-ageing-run-timed-the-verification.md). It times a restart up to the state in which 0.2.0 answered 200, and so is as strict.
The simulated operator of [1000](1000-a-new-disk-ended-another-machine.md) removes one more kind of machine, so it is less strict. We accept that, since the old test required the behaviour that broke P44.
