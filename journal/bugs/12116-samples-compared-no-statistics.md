# 12116. Samples compared no statistics

Status: current

Area: forks and failed models

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A node added one statistic wrongly in every step, and passed ten samples. The stop rule ended the run at 116 in place of 120.

**Cause.** A sample compared only the digest of the cells. A step's statistics are those of the whole block, so there was nothing to compare the part's with.

**Fix.** The node computes the part too. The two machines compare cells, statistics and failures.

**Test.** `test_a_wrong_statistic_is_found_by_a_sample`.
