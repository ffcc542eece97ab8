# 327. Metrics that tell the truth without a leader, and alerts that are fired in a test

Status: current

**Problem.** With the documented read token, Prometheus saw no series for the forecast. With two of three nodes dead it saw three
that were up, because only a leader marks a node as down.

| question | chosen | why not the other |
|---|---|---|
| who sees a forecast's progress | any token, for a priority above 0 | a fourth role would need a rule on every route. Naming Prometheus as a reader would let it read the cells |
| how a node knows that there is a leader | the time since a leader acknowledged its report | a log entry for each scrape is 27 entries a second with 400 nodes |
| the cluster's figures without a leader | left out | a rule cannot tell a stale value from a fresh one |
| when a cycle is late | the commit is behind the goal of two minutes ago | the ledger has no clock. A rule that waits for an idle moment misses cycles that follow each other |
| a drained node after a reboot | it leaves a file, and the systemd unit does not start | if the node itself refused, a rolling restart by SIGTERM and every launcher would need an option to override that |
| a renewed certificate | the files are read every five seconds | a signal needs a hook in each lab's renewal tool |

**The test** gives the shipped rules to a real Prometheus, with minutes replaced by seconds. It found one mistake: the first rule
for a lost leader also fired while Prometheus had not yet scraped anything. There is no rule for a failing disk of its own,
because such a node is late, and that has a rule.
