# 5204. A second review of the faults and checks

Status: current

Somebody who wrote none of them went through K65, K66, K68 to K70 and K73 to K75 again, after [4302](4302-a-review-of-faults-and-checks.md) and [4205](4205-waits-and-losses-that-no-rule-removes.md).

## Made strict

| check | before | now |
|---|---|---|
| Where a rule stops a run | It read the rule and its first commit from the ledger under test, and did not judge the answer to the call | `check/stops.rs` works out both from the calls, the acknowledged batches and the reference. It judges the log's outcome and the client's answer |
| A commit with an injected wrong bit (K66) | It passed if its digest had just that bit, even beside a holder with the right cells. The seed then ended | Two machines must hold the wrong result, so the second took a copy. The seed is then run again with that one step right, through every later check |
| A leased commit with broken chains | Its lease could end for lack of room | It must be read ([5202](bugs/5202-the-simulator-damaged-an-evicted-commit.md)) |

The wrong bit cannot lose its excuse altogether: no protocol notices a block's only result ([5203](5203-a-faulty-processor-and-a-hot-block.md)).

## Confirmed, by reading

| | finding |
|---|---|
| K65 | The late wrong step cuts only the links towards its machine, so its halos leave. `wrong_halos.rs` stages the rest |
| K66 | Wrong runners and twins strike among all faults. The audit's stays alone: its process is wrong in every block, so any takeover would commit a block's only result |
| K68 | The word that lets a sole voter lead is withdrawn at the second voter. The founder's first copy must stall, also after a second `stratus found` |
| K69 | Each deleted scenario required a recovery that P25 and P42 have given up, or the record of absent voters that went with it. Their successors are in `limits.rs`, `copies.rs`, `demotion.rs` and `scenarios.rs`. Each `should_panic` names its message |
| K70 | The audit draws every fault beside racks, and has a lessee beside an archive. One audit on three racks (seed 423465) had `wipe_two`, `drain_many`, `shrink_and_grow` and a destroyed rack, and no violation in 22,557 requests. The lessee beside an archive was not run |
| K73 | A conflict needs another run that overlapped the call. The other four excuses each name the one member, commit or request that they cover |
| K74 | The power cuts and the audit's experiments use the default sum, and the radar tests keep every row |
| K75 | An expected failure accepts only its own check's error. The slow models run in the nightly `make soak` |

## What the seeds catch

| planted bug | result |
|---|---|
| `lagging-holder-serves-a-removed-batch` | 9 of the first 120 seeds from 5200000001 that set batches aside failed, and those nine pass without it. In three a sound run failed, in five a sound twin was blamed, and in one a commit was wrong |
| A rule ignores the input that is waiting | None of 60 seeds failed. It takes a rule just after a cancel, or the same rule twice, and the random clients draw a new one for each call. `scenarios/statistics.rs` stages the second |

## Three old seeds

Seeds 4310000005 and 4310000021 pass at e3bf9fe5 and 2daa601e, and with the checks above. So does 413, which is said to have failed once. Its output and its build were not kept, and
every change of the protocol gives a seed another history, so its cause stays unknown.
