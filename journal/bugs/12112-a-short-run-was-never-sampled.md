# 12112. A short run was never sampled

Status: current

Area: forks and failed models

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A faulty node computed a few iterations of a small state, which then became one block on two other nodes. The run ended with wrong cells, and nobody was named.

**Cause.** Only every tenth iteration was sampled.

**Fix.** A run's first iteration is sampled too. A fault that begins after that, on a node that loses its blocks before the next tenth, is found in its next run of any simulation.

**Test.** `broken.rs::a_run_of_one_iteration_is_sampled`.
