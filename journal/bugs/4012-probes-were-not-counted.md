# 4012. The samples and coming readings of probes were not counted

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** Eighteen runs of 32 x 32 cells, each with a probe of 30,000 positions, took a node of 256 MiB to 321.

**Cause.** Admission knew nothing of the samples that each open iteration has at its runners and at the leader. The limit on metadata saw readings only once they had been made.

**Fix.** An open iteration needs 512 bytes for each reading. A new probe must leave room for the readings that all simulations keep before they are sealed.

**Test.** `test_runs_with_large_probes_fit_a_node`.

**Cost.** Nodes of 256 MiB take nine such probes, and run a few at a time.
