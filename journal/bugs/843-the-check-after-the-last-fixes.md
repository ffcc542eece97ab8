# 843. The check from outside after the last fixes

Status: current

Area: checks and costs

The recorder of [850](850-checking-the-promises-from-outside.md) and `make audit` ran on d47c7f3f, eight at a time on a busy machine, with 130 s of faults each.
They made 348,274 requests through 125 faults, and found no violation. No run had more than 11 nodes.

| checker | profile | nodes | seed | requests | faults | options |
|---|---|---|---|---|---|---|
| audit | disk | 5 | 9613723 | 19430 | 10 |  |
| audit | memory | 3 | 5010450 | 23763 | 9 |  |
| audit | pair | 2 | 4045574 | 17998 | 10 |  |
| audit | plain | 11 | 4108454 | 81490 | 5 |  |
| audit | plain | 3 | 1353145 | 20446 | 9 | `--flood` |
| audit | plain | 4 | 2877665 | 25080 | 11 |  |
| audit | plain | 5 | 4892361 | 30101 | 6 | `--early-drain` `--forecast` |
| audit | shared | 10 | 2519730 | 18721 | 5 |  |
| recorder | disk | 5 | 3318518 | 9553 | 7 |  |
| recorder | memory | 3 | 8646277 | 13595 | 5 |  |
| recorder | pair | 2 | 8494837 | 14205 | 11 |  |
| recorder | plain | 11 | 6240769 | 9032 | 9 | `--forecast` |
| recorder | plain | 3 | 1817952 | 13703 | 9 |  |
| recorder | plain | 4 | 8266435 | 21211 | 7 | `--flood` |
| recorder | plain | 7 | 8430239 | 20380 | 7 | `--early-drain` |
| recorder | shared | 6 | 7450295 | 9566 | 5 |  |

The 103 scripts that first showed the bugs of 0.2.0 all passed on 724dc48b. Three of them pass only because `--lost-voter` is gone.
`test_a_copy_from_before_a_declaration_forgets_no_commit` and `test_a_declaration_works_for_one_process_and_one_cluster` stage their sequences with `declare-lost`.
