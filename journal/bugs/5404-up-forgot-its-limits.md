# 5404. `stratus up` forgot `--memory`

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `down` and a plain `up`, the nodes had equal shares of 70% of the machine's memory. The same went for `--disk` and `--threads`.

**Cause.** The folder kept the nodes and their racks, and no limits.

**Fix.** `up` keeps them in the folder's `limits.json`. A script gives its `LocalCluster` the same arguments each time, so that keeps its documented defaults.

**Test.** `test_up_keeps_the_limits_that_it_is_not_given_again`.
