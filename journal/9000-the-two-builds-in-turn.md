# 9000. The two builds in turn

**The question, which only separate machines can answer.** In [8000](8000-where-a-full-cycles-time-goes.md), f2cc1f29 was a tenth slower than 18f751ad, but it always ran first, on machines that lost more time to their hosts.
Is it slower when the two run in turn on the same twelve machines?
