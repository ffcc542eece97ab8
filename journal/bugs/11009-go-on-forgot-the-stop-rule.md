# 11009. `go-on` forgot the stop rule

Status: current

Area: forks and failed models

**Found by** an outside test of faulty machines.

**How it showed.** A run to 300 would have stopped at 40 by its rule, and a faulty machine interrupted it. `go-on` ran the fork to 300, and commit 40 expired.

**Cause.** `go-on` repeated only `until`. No route gave the rule, and the ledger forgot both the rule and the first `until` once a commit had met it, even a wrong one.

**Fix.** The ledger keeps the last run with a rule as it was asked for. While commits are in doubt the status shows it, and `go-on` asks for it again.

**Test.** `test_go_on_keeps_the_stop_rule_and_its_first_commit`.
