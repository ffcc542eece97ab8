# 7900. An outside check of the new rules, used together

Status: current

**Problem.** The rules since 7741e765 were built side by side, and each has its own tests. A reader who wrote none of them checked where they meet.

**Method.** Five real nodes served a client that recorded every call. Three scripts ran cycles of `observe`, `ingest`, a stop rule and `tag(move=True)`, and were killed and started from the top.
Beside them, three clients sent the same files at once, an equal table came with no id, readers held old Datasets, tokens were made and revoked, and forks ran in sweeps.
The model counts in whole numbers, so NumPy alone gave each commit's cells, each batch's first iteration and each rule's commit.

Nodes were killed, paused, drained, emptied and copied back, one or all, and the archive went away. Four runs began on 7741e765, and were upgraded after a power cut in mid-work.
One of those went on through a rehearsal, a return to a backup, a take-over and a restore on other nodes. Cases that the code suggested were staged by hand.

| load | commit | calls | faults | result |
|---|---|---|---|---|
| audit `archive`, `tight` and `families` | e604dd32 | 37,854 | 26 | held, but for a `fingerprint` in listed batches, which 3f26cd62 removed |
| audit `experiments` | 4ac2cba0 | 16,309 | 2 | held |
| the recorded client, 6 runs | e604dd32 | 8,623 | 81, and 173 killed scripts | no wrong cell, commit or count; it found 7905 to 7907 |
| the same, with 112 forks, up to 26 of them queued | 4ac2cba0 | 1,506 | 4, and 21 killed scripts | held |
| the same, on disks too small for the load | 4ac2cba0 | 556 | 3, and 14 killed scripts | refusals, and no wrong answer |

In all six runs on e604dd32, every node was copied back once while `members/` stayed. The cluster confirmed nothing until its newest folders returned.
Only the run with the queue, and the upgrade that went through the restores, passed their last comparison of whole histories. The others stopped before it, at a find, a refusal or a mistake of the check. Their answers until then were compared.

**Found.** All seven are where the archive meets another rule.

- [7902](bugs/7902-the-newest-folders-are-overwritten.md) can lose what the archive lacks, and [7903](bugs/7903-a-cluster-that-is-behind-names-the-newest-commit.md) gives an old answer.
- [7901](bugs/7901-a-revocation-that-the-archive-never-got.md) and [7904](bugs/7904-a-token-that-an-earlier-release-revoked.md) bring back revoked tokens.
- [7907](bugs/7907-a-restored-tag-cannot-be-repeated.md) hangs. It needs three machines, and two hide it.
- [7905](bugs/7905-copies-from-the-archive-hold-up-a-forecast.md) delays a forecast, and [7906](bugs/7906-a-rehearsal-beside-a-delete.md) fails a rehearsal.

**Wrong guesses.** Folders from before an upgrade do not slip past the comparison with the archive. An archive that goes back across a restart is noticed, and is whole again once its files return.
One run counted tables twice because the check itself dropped their ids at the upgrade. Scripts that 7741e765 had stopped after `untag` get the documented `ExpiredError` until their tag is set again.

**Not checked.** The cycling service's new refusals, and `declare-lost`. A second `found` confirmed nothing, but the cluster was not followed through the declaration that it then needed. Three more runs were spoilt by a full disk.
