# 1140. The changed and the loosened checks, read again

Status: current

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
