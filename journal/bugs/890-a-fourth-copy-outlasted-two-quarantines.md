# 890. A fourth copy outlasted two long quarantines

Status: current

Area: leaders and links

**How it showed.** In seed 97003340 ([842](842-two-seeds-that-still-fail.md)), two sound nodes stayed late for 120 s after all faults had ended. A block that both held kept its fourth copy for that long.

**Cause.** The leader's clock ran fast, so both nodes fell silent again and again. Too few machines were left, and each time the leader took them back within milliseconds.
Each of those quarantines still made the next four times as long. So one stale report of a failed link, just after healing, cost the longest quarantine.
A fourth copy was given up only if three other holders were up, or lacked nothing but room.

**Fix.** The first change mends the seed: with the same history, both nodes are back after 5 s. The others close the same failure for a node that has earned a long quarantine.

| change | test | planted bug |
|---|---|---|
| only a quarantine that ran to its end lengthens the next | `a_quarantine_that_was_cut_short_for_lack_of_machines_does_not_lengthen_the_next` | `health-short-quarantine-lengthens-the-next` |
| a quarantine for failed links lasts a minute at most, since probes show whether they work | `a_node_is_back_a_minute_after_its_link_failed_however_often_that_happened` | `health-link-quarantine-is-long` |
| a slow holder counts among the three. It reports and its disk works, and repair has always counted it | `a_fourth_copy_is_given_up_beside_slow_holders_but_not_beside_those_that_are_cut_off` | `slow-holders-keep-a-fourth-copy` |

The checker's limit is unchanged.

**Cost.** A link that passes probes and fails under work is tried every minute, and not every two. A value may be left with slow nodes among its three holders.
