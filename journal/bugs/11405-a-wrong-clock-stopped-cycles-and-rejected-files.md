# 11405. A wrong clock stopped cycles, and had every file rejected

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. After one start with a clock that was a year ahead, no cycle ran, and each new file was too old.

**Cause.** The service trusted its clock, followed the last date however far ahead, and measured a file's age from that date.

**Fix.** It compares its clock with the `Date` of up to five nodes, at its start and after each jump, and waits while most agree on another time. Nodes' clocks that jump therefore stop no running service. If the nodes had the same wrong clock, it refuses to go on from the date ahead, and says how to begin again. An age is measured from no later than the present.

**Test.** `service/test_clock.py`.
