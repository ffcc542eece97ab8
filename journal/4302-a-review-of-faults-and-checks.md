# 4302. A review of the faults that were left out, and of the checks that changed

Status: current

Somebody who wrote none of them judged the checks that changed from 1fa55793 to 6e6e6bac, and the older excuses K67, K70 and K72 to K75. A verdict of "accepted" is by reading.
K65 and K66 are in [4300](bugs/4300-a-wrong-halo-entered-the-next-commit.md) and [4301](4301-limits-of-redundancy-and-of-timeouts.md).

## The simulator

| check | verdict |
|---|---|
| A plain run could be a conflict if a stop rule had ever asked for more, and a run with a rule always could (K73) | **Stricter.** The other run must have been under way or asked for during the call, or the goal must have passed (`check/stop_rules.rs`) |
| From nine machines on, the number of seats came from the ledger under test | **Stricter.** The checker counts by itself whether seven fit, and then requires seven. With labels, or if fewer fit, only `scenarios/racks.rs` pins the number |
| A drain may give up for lack of room | **Stricter.** The full disk must be one that stays. P51 allows the exit, and the restarted drain must still end |
| The operator enlarges the disks when third copies lack room | Accepted: P58 has such work wait. In a third of the seeds the disks are ample from the start, so nothing is excused there |
| A drain beside two machines that are down ends, where it waited | Accepted. The wait kept five machines from having three voters. The scenario now requires four votes, and destroys two disks |
| Two scenarios expect a lease to last and its copies to go, where it ended | Accepted: the same copies must be freed, and P6 requires the lease |
| The operator removes destroyed machines if under three are left, or if the racks lack seats (K67) | Kept. A batch needs its third machine (P23), and the vote that a lost machine keeps is a known issue. **Wider** in one case: seed 4310000021 had partial labels, and a lost voter kept a possible rack from having most votes, as [3104](bugs/3104-a-third-got-most-votes.md) intends |
| A scenario waited for repair before it counted anchors (K72) | **Stricter.** It counts at once, and allows one more for each anchor that lacks a copy. The old bound holds at the end |
| Repair's pace was judged by the sum of six seeds (K72) | **Stricter.** Each seed must also take twice as long beside a run: the bound of three, less the half that slow flushes can add |
| A machine that is down needs no seat if another machine's voter has its address (K73) | Accepted: it has no voter, and none can be recruited |
| A batch's diagnostics on the analysis may expire with the commit before (K73) | Accepted: the batch's rows go with that commit |
| A read's span is trusted (K73) | Accepted: the span is the request. Names become spans in the HTTP server, which real nodes test |
| One open call to each removed member (K73) | Accepted: P53 needs it, and each is matched to its member |

The random faults now include wrong steps, hung disks, drains within moments of kills and stalls, a rack's outage beside joins, drains and removals, and labels that change.
After a join or a drain, a rack is lost as soon as the status says that it can be. The restart after an emptied folder could revive a rack that a later fault had switched off (seed 4310000005), and no longer does.

## Real nodes

| check | verdict |
|---|---|
| With racks the audit drew only the faults for three machines (K70) | **Restored,** but no audit has run them yet |
| It had no lessee beside an archive (K70) | **Restored** |
| It does not judge the answer to a declaration at a second voter (K70) | Accepted: either answer is right, as an election may be over. A wrong refusal leaves no leader, which fails the audit |
| The power cuts' model stated a quantum (K74) | **Restored** to the default sum. The cluster tests keep theirs, so that both kinds run; the audit's experiments have exact sums through wipes and kills |
| `test_radar.py` dropped rows with nulls (K74) | **Restored.** Velocities without a reflectivity are compared with Py-ART's too |
| The fuzz test allows 507 for a batch | Accepted: it requires the shared limit's message, three of the largest simulations, and success once the tags are gone |
| An expected failure accepted any failure (K75) | Already mended: each accepts only its own check's failure |
| The larger consensus models and the ageing test run only in `make soak`; some tests need `unshare` (K75) | Kept: they take minutes, or cannot run without namespaces. The audit says when it leaves faults out |
