# 12110. A passed sample cleared wrong commits, in forks too

Status: current

Area: forks and failed models

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A fork with another model began at a spoilt commit, and passed its own samples. When the node was named, that commit was in doubt in the parent and trusted in the fork.

**Cause.** A pass removed the node's unchecked work, although a sample covers a part of one step of one model.

**Fix.** A sample removes nothing: [12100](../12100-a-sample-never-clears.md).

**Test.** `broken.rs::samples_that_pass_clear_no_commit_in_a_simulation_or_its_forks`.
