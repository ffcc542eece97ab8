# 1700. A shorter step: fewer instructions around the fold

Status: current

**The question for a cluster.** On one shared box a calm cell's fold and aggregate take 5 to 7 ns, and on separate machines 11. Is a
step there limited by instructions, by memory or by page faults? Three machines at real load, with `perf`, can answer.
