# 855. Review of the wider audit

Status: current

Area: checks and costs

This reviews `tests/audit` from 9c3e70b to b899c8b5 ([851](851-one-auditor.md)), by someone who did not write it.

**CI's audit tests are at least as strict.** `test_faults.py` is unchanged, and so are its faults, seeds, scenario and load. All new load and faults need the flag `thorough` or
an option, which those tests do not set. No check was removed. Three rules now count machines, not nodes, or the nodes that are present, which is the same in those tests. Two limits are tighter: a wait
may take 120 s, not 180 s, and on full disks only batches, pieces and new simulations may get 507.

**Both corrections of [850](850-checking-the-promises-from-outside.md) are right.** P42 lets a pair's survivor refill a running partner, so work need not be refused then. A new simulation
could always get 507 in the audit, and the new exemption matches only an owner's creations, which CI's fault tests do not make.

| added check | on a loaded machine |
|---|---|
| one vote for each machine | it reads only a settled status, and has no time limit |
| nothing commits while no disk works | it compares linearizable answers within the fault, and allows the six open iterations |
| a refusal has a reason | it needs 10 characters. We found no shorter message in the code or the records |
| no 507 for a tag or run on full disks | the documents allow one, so we measured the margin. Nine runs on overloaded cores passed, six of them with a tag forced at the fullest moment. In three more, five tags fitted then |
| peak memory | **corrected.** It could read the id of a process that had ended, which another may have taken |
| the mutations of an owner's record | **corrected.** One needs a successful read. Retries change the owner's random draws, and 3 of 60 other sequences deleted the simulation before any read. The owner now reads commit 0 first |

The check of memory allows a tenth over `--memory`, as the independent recorder does. So it would not have caught 0.2.0's 269 MiB of 256, and with CI's 1 GiB it shows little.
