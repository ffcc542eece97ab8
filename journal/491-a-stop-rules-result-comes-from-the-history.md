# 491. A stop rule's result comes from the history

Status: current

## The problem

`run(until, stop=rule)` returned the ledger's `stopped_at`, which belongs to the simulation and not to the call
([390](390-global-sums-come-from-the-ledger.md)). Each sequence is now a test in `tests/cluster/test_global_sums.py`.

| sequence | what the caller got, with no error |
|---|---|
| its run stops. Before it looks, another caller runs the next cycle, or runs on with another rule | the other caller's stop |
| another caller's plain run removes its rule | `until` |
| its run stops, somebody runs on, and the call is repeated | the newest commit, or `until` if that had been passed |

## Options

| option | why not |
|---|---|
| number the rules, and raise an error if another has come since | an error that depends on timing, when the answer is known |
| keep each caller's stop in the ledger | a table with no natural bound, and no answer for a rule that was removed |
| search all commits since the last input | the ledger has only recent commits, so it could not decide whether to compute |
| **the ledger says where the search begins, and the client searches the history** | chosen |

The start is the outcome of the call, so every attempt gets the same one. The history never changes. So the result depends only on the
request's place in the log. It costs one more request for each poll.

For a repeated call, the ledger also keeps the last rule that was met, until a commit has new input. That rule gives the same commit again.
Any other rule whose `until` has been passed is refused, since no commit is left to which it could apply.

## What is left

A script with several cycles that is started again gets the newest cycle's commit from each call, or the refusal. Nothing in a call says
which cycle it means. And the same rule cannot find a second commit without new input, except in a fork.
