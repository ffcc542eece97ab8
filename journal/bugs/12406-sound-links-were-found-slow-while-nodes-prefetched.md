# 12406. Sound links were found slow while nodes prefetched

Status: current

Area: leaders and links

**Who found it.** Three forecast days on 400 machines of one core.

**How it showed.** In each first cycle, 9 to 14 healthy nodes were declared slow within two seconds, as the first rows arrived. The first iteration then waited 2.4 s for a new plan.

**Cause.** A response's time is counted when it ends, so a link could be busy for 3 s of an interval of under one. A link that carries 16 MB/s was meant to explain any delay, but explained only the interval's length.

**Fix.** It explains all of its busy time.

**Test.** `a_link_that_carries_much_is_not_slow_although_long_responses_end_at_once`.
