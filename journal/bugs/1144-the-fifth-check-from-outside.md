# 1144. The fifth check from outside

Status: current

Area: checks and costs

Fifteen runs of 130 s on fresh seeds made 240,696 requests beside 115 faults, three at a time on five cores. None gave a wrong answer or lost data. **Two broke P60.**
Both checkers now allow nothing over `--memory` ([1140](1140-changed-and-loosened-checks-read-again.md)). The first nine ran on 7424f0e7, and the others on 03f20101, so later changes are not covered.

| checker | profile | nodes | seed | requests | faults | options | violation |
|---|---|---|---|---|---|---|---|
| recorder | plain | 5 | 5751738 | 10,073 | 6 | chosen faults |  |
| audit | disk | 3 | 1197089 | 17,013 | 8 |  |  |
| audit | memory | 5 | 3471950 | 25,374 | 7 | `--forecast` | P60: 130.7 MiB of 128 |
| audit | plain | 4 | 7182958 | 17,594 | 4 | chosen faults |  |
| audit | tight | 6 | 5988358 | 12,445 | 15 |  |  |
| recorder | memory | 4 | 7492405 | 21,966 | 3 | `--flood` | P60: 150 and 159 MiB of 128 |
| audit | plain | 3 | 7045963 | 24,219 | 5 | chosen faults |  |
| audit | leases | 5 | 2733538 | 16,847 | 8 |  |  |
| recorder | disk | 4 | 8958477 | 15,078 | 13 | `--forecast` |  |
| recorder | pair | 2 | 7799467 | 9,185 | 11 |  |  |
| audit | plain | 30 | 1267117 | 19,316 | 7 |  |  |
| audit | memory | 4 | 7849362 | 14,626 | 8 |  |  |
| recorder | shared | 8 | 6585028 | 6,793 | 6 | chosen faults |  |
| audit | storm | 9 | 3485031 | 13,567 | 7 |  |  |
| audit | plain | 5 | 8433151 | 16,600 | 7 | chosen faults |  |

The chosen faults were those that [989](989-the-checks-after-the-last-change.md) had seldom drawn: absent voters, old copies, unfinished drains, reads that fail, hung threads,
closed ports and lost packets. A run had time for only some of its list.

**Seed 7492405** showed [1143](1143-a-new-leader-passed-its-memory.md). With that fix it peaked at 113 MiB, but the second run was slower, and had one fault and 6,400 batches in place of three and 10,300.

**Seed 3471950** would have passed the old allowance of a tenth. Its peak came 0.7 s after that node began to lead, which fits 1143. But another leader logged 129 to 132 MiB while it adopted plans,
35 to 50 s into its term, with about 90 MiB that nothing had reserved. **That cause was not found**, and the seed was not run again. So N19 is not shown to be gone.
