# 7100. A script says what it means, or is refused

Status: current

**The problem.** The client inferred from a handle's calls whether its script had run before, and then answered stop rules from the history, held untagged commits and put off a shorter
retention. That code changed in 22 commits, and 15 of the last 36 bugs were in it. A repeated script and a new job can make the same calls and need opposite results ([6500](6500-tags-change-at-once.md)),
so each fix moved the wrong answer elsewhere: [6715](bugs/6715-an-hourly-job-stands-still-in-silence.md), 6731, 6732 and 6733.

**The rule.** `run(stop=, after=)` and `tag(move=True)` say what they mean. Their results depend only on their arguments and the history, which never changes. A default depends only on the
handle's own calls and their results (`client/position.py`). Where it could be wrong, the call is refused before it sends a change.

The options below were tried on paper, against the scripts of `test_scripts_again.py` and `test_keeping_again.py`. Only the chosen rule was built.

| option | why not |
|---|---|
| Always require `after` | It breaks every script with a rule, although `observe` and then a rule is clear |
| The cluster's own search while a handle is not behind, and the history while it is | The cluster remembers only the last rule. In `A; run(9); A; B`, the second `A` gives 8, and 9 in a repeat |
| The position alone, with no refusal | A job that sends one old batch, runs the rule and then sends a new batch never advances. So a commit from the history is refused if it lacks waiting input |
| A position that rules do not move | A second rule could give an earlier commit than the first, and a script that ends with a rule would stay behind |
| A handle is behind only below the commit that it found | The calls at that commit may have been made too. Rotating two tags there twice loses the older commit |
| Any new input ends being behind | A late file among old ones would let a repeat shorten the retention |
| Any move forwards is allowed | `tag("background", sim.committed, move=True)` moves to the forecast in a repeat, which is 6732 again |
| Refuse `read()` and `committed` while behind | It breaks every program that resumes a simulation to look at it. The guide says that they mean the present |
| Refuse a new tag while behind | The same. So a refused repeat can leave a temporary tag set, but it frees nothing |

**Cost.** A script with no `after` that is killed between an `observe` and its rule is refused, since it looks like the job that never advances. A rule takes one or two more reads.

**What remains.** A job that begins with `cluster.simulation`, repeats old input and runs a rule gets the commit of that input, unless other input is waiting. It makes the very calls of a
script's first cycle.

**The ledger.** `RunAfter` searches the commits that the ledger lists, so that a run which ends between the client's search and the entry is not continued. `MoveTag` judges the new commit
as if the old tag were gone, so it needs no spare quota. Three fields stay in `formats/script_marks.rs`, because the checksums of format 10 cover them.

**Tests.** `tests/cluster/test_generated_scripts.py` kills and repeats generated scripts. The other two files keep each earlier script, with its refusal and its edit.
