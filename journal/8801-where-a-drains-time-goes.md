# 8801. A drain has each chain read once, and hands over small blocks together

Status: current

**Problem.** In the audit's `join_during_crash`, a drain once passed its 120 s ([bug 7004](bugs/7004-a-drain-under-load-took-over-two-minutes.md)).
The draining node was made to log what it waited for, ten times a second. Eight nodes and their clients had three cores of a busy Ice Lake Xeon. The first such run failed again.

| drain | values to hand over | copying them, s | the last checks, s |
|---|---|---|---|
| 1 | 133 | 2.5 | 7 |
| 2 | 283 | 10 | 19 |
| 3 | 903 | 27 | over 90, and killed |
| 4 | 798 | 19 | 50 |

**The wrong guess** was `hand_over_unlisted`. The count of scarce records only fell, so nothing was listed again and again. The vote and the open iterations took under 3 s.

**The last checks.** Before it leaves, a node has a holder that stays read each of its records from the disk. A block is a difference from the one before, so a check reads its whole chain, back to an anchor.
The audit's readers lease nearly every commit. A chain of 50 was then read 50 times, one record after another, for eight names at a time.

| option | verdict |
|---|---|
| check only the ends of this node's chains | Wrong: the holder's chain may be shorter, and other holders may have the earlier records |
| the holder remembers what it has just read | It leaves one request for each record, and needs an age after which that no longer counts |
| many names in one request | A request that outlasts its timeout would begin again for ever |
| **the answer lists the bases that were read, and for which that holder is listed** | Chosen. The newest record goes first, and a request is no longer than before |

Checks also go 32 at a time, and not 8.

**The copies.** Repair copied blocks two at a time, and beside a run paused four times as long as a copy took. These blocks have 36 kB, so a copy's time was all waiting: 10 to 30 blocks a second in all.
A draining node's blocks under 48 kB now go with the small batches, 32 at a time. Large blocks keep their pace.

**Results.** Each change was switched off alone, in its scenario, over six seeds.

| | without | with |
|---|---|---|
| checks for 708 leased records | 708 to 710 | under 177, which the scenario requires |
| flush times until nine tenths of 326 values are handed over, beside a run | 219 to 314 | 11 to 16 |

With both, the audit's four drains took 2, 12, 17 and 18 s on the same cores, where they had taken 10, 30, over 120 and 69 s. That is one run of each, and the machine's other load differed.
