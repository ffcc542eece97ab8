# 10101. Idle links should not take copies in place of twins

Status: worked out, and not built. The model of [8500](8500-what-a-copy-costs.md) stays.

**Problem.** On fifty machines, 98% of the calm cells have twins and the cores are 87% busy. Links that can carry 150 MB/s carry 20 to 30 ([9001](9001-fifty-machines-again.md)).
It looks as if copies could take half of the twins' work for nothing.

**They cannot, because those links are tunnels that use the same cores.** A full link took 2.1 cores at 148 MB/s, or 14 ns a byte ([8000](8000-where-a-full-cycles-time-goes.md)).
The lowest figure that we can defend is 9 ns: during ingest the system took 1.6 cores at 194 MB/s, and TLS adds about 1 ns.

## The count

These are processor ns for the second copy of one calm cell, over a cycle on Zen 3. A twin's step takes 18 ns with the record of [10100](10100-a-chain-spends-its-space.md) and the checksums.
A copied chain has 60 bytes, of which 13 are in the first three records, and its anchor has 11.5. Its runner takes 3.6 ns more for each record, since five states make it that short.

| | at 9 ns a byte | at 14 |
|---|---|---|
| a twin | 900 | 900 |
| a copy | 820 | 1,180 |
| a twin for three iterations, and then a copy | 750 | 1,040 |

A link has room for at most half of a node's 40 million second copies. So at the lowest cost of a byte, the second row would save 1.6 of a node's 167 processor seconds, and at the measured cost it would lose 5.6.
Its first records would also take 1.1 s on the link, while the first commit waits. The third row would save 3 s or lose 2.8, and needs a new plan in every cycle.

The planner counts 13 ns for such a byte, and the wait for a cycle's first and last records. So it already chooses as this count does.
`--link-mb-s` cannot test the count, because a capped link on one machine has no tunnel. Where a network card does that work, links test faster, and the planner chooses copies.
