# 8001. Eleven faults of the dashboard

Status: current

Area: tools for operators

**Who found them.** A trial in Chromium at 7741e765, as an operator would use it. Harm: the first three mislead.

| what the page did | cause | fix |
|---|---|---|
| It left a simulation when that failed | A failed one ranked as idle | It ranks as running, and the one on show wins a tie |
| A filter's 25 short cycles missed one deadline | A lifetime of 1 meant an endless cycle | Only where there are no batches |
| A cycle across a restart of every node was green | The bar ignored that some iterations had no time | It is grey, and the figures say "at least" |
| A cycle of 400 iterations "may be late" | A status has only 200 times | The page adds them up as they come. A page that is opened later still cannot know |
| A revoked token's link kept all that it showed | Only the page with a sign-in was cleared | Both are |
| One level's picture stood under another's number | Only a new field cleared it | A new level does too, and a late answer is dropped |
| Clicks and selections were lost (two faults) | Each refresh replaced the elements | `render` changes only what differs |
| A statistic went from 1.0e+5 to 1.0e+5 | Two digits | The rule of the slice's legend |
| The link said that there was no leader | Probably the word of a node that had just been resumed. Three pauses did not show it again | The relay asks a second node first |
| Pictures overlapped in a narrower window | The slice was sized only when it was read | It is drawn again |

**Tests.** `tests/browser/test_watching.py`, and `test_dashboard_link.py` for the second node.
