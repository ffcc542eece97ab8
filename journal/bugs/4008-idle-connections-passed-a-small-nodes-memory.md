# 4008. Idle connections passed a small node's memory

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** 2,000 idle connections took a node of 128 MiB to 142 MiB.

**Cause.** Each keeps about 53 KiB, and their limit was 2,048 on every node.

**Fix.** Connections may take an eighth of `--memory`. The limits on open requests follow.

**Test.** `test_idle_connections_count_against_memory`.

**Cost.** A node of under 1 GiB has fewer: one of 128 MiB has 256, with 128 requests for one user.
