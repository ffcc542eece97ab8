# 6401. What remains of K12, K19 and K21

Status: current

Three rows of [5600](5600-the-fate-of-what-was-known.md) had a rest with no record. None of it can be fixed, for these reasons.

## K12: a module that an earlier release compiled wrongly runs on

P176 and P84 require `cluster.open` to run every stored module with the same bits, and P64 requires Python's answer. A wrong module is valid code, and is the right module of some other function.
A simulation stores only the source lines that its messages quote, without the helpers, constants and closures that a new compilation needs. So no test of what is stored tells a wrong module from a sound one.
Refusing all would stop every sound forecast. With the Python at hand, `cluster.simulation` does refuse a wrong one. Without it, `run` warns, also in a fork ([3015](bugs/3015-a-miscompiled-model-ran-on-in-silence.md)).

## K19: `assign(at=t)`, and members with no labels

`at=t` names the iteration that ends at `t` in every call (P102), which an analysis needs: its forecast and observations must meet in one iteration. A model that steps through time needs the next.
The other meaning was built first, and put every forecast a cycle after its observations ([1441](1441-a-time-names-one-iteration.md)). A model does not say which kind it is, and released scripts of the second kind add the step, as the reference tells them to.

An array with no labels has only its order, and any order of it is a valid ensemble. Refusing it would refuse every NumPy array, and `member=k`.

## K21: the cross-check is a sample

P128 promises a sample. To compare every branch, Python would have to step every cell of every iteration, and whether two programs agree on all inputs is undecidable.
A longer time, or more than 125 cells, moves that edge and delays every first run. `cluster.open` has no Python to compare with.
A wrong compilation in a rare branch would be a bug against P64, which `tests/random_models` looks for. The one known difference that passes *within* the sample is a known issue ([4510](bugs/4510-the-cross-check-passed-any-small-statistic-or-diagnostic.md)).
