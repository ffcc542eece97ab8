# 5105. An anchor that a lease kept was left out of the durable data

Status: current

Area: copies and disks

**Who found it.** A sweep of the simulator, with seed 1799503843501202.

**How it showed.** "3317760 B must stay, and 3117846 B are reserved".

**Cause.** While a head stands at an anchor, one leased anchor lies in the space for its iterations. The whole reservation had it there, but `durable_bytes` did not, so three states too many seemed spare for chains and leased commits.

**Fix.** `durable_bytes` counts it.

**Test.** `an_anchor_that_a_lease_keeps_is_durable_data_while_the_head_stands_at_an_anchor`.
