# 842. Two fresh seeds that still fail

Status: current

Area: checks and costs

[875](875-a-disk-that-moves-beside-a-lost-one.md) changed the ledger for the first, and [1000](1000-a-new-disk-ended-another-machine.md) undid that.

The simulator ran 5,000 seeds from 97000000 on d47c7f3f. None gave a wrong answer or lost data. Two failed, and there was no time to try a fix for either.
The 20,000 that we wanted were not run.

## 97001109: a machine stays enrolled after its disk has moved

**How it showed.** Four machines had four voters, for good.

**Cause.** A disk moved to a machine whose node was down with an emptied folder. The ledger takes that for an exchange of labels
([601](601-a-draining-machine-is-still-enrolled.md)), and keeps the node that is down enrolled under the label that became free. When the emptied node returned on its own machine,
nothing replaced that member. So five machines count, and one is shown as down until it is removed.

**Test.** The known issue `moved_disk_leaves_a_machine_that_never_returns.py`.

## 97003340: a fourth copy outlasts the checker's 120 s

Two nodes stayed degraded for 120 s after the faults had ended. The fourth copy was given up 5 s after they were up again, which was 4 s too late. The checker's limit is unchanged.
We did not find out whether those nodes had to stay degraded for so long, and have no test but the seed.
[890](890-a-fourth-copy-outlasted-two-quarantines.md) has the cause and the fix.
