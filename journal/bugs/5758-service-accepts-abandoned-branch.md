# 5758. The service accepts the replaced cluster, and publishes a file that was taken back

Status: current

Area: the cycling service

**Who found it.** An outside check of a fix.
Harm: wrong answer. A regression of c98d5c79: 7bbb2b74 and 1fa55793 refuse, and publish nothing.
Promise: P173; cycling-service.md on taking a file back.
How it showed: a bad file is taken back as documented (removed from taken/, `restore --at` on a new cluster), and corrected analyses are published.
The service is then started with its earlier `--cluster`, whose nodes have booted again. It replaces every corrected analysis with the bad one (total 1000, not 0), and cycles on from there. Control: started on the new cluster.
Cause: `check_history` (python/stratus/service/recognition.py:29-33) takes any differing digest for a cycle repeated by hand, once origin and identity match. An abandoned branch has both.
The journal could keep the highest `rewind_count` that it has seen, and refuse differing digests under a lower one.

**Fix and test.** See [5305](5305-the-service-accepted-an-abandoned-history.md).
