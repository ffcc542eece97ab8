# 135. The forecast beside forty users: limit the leader's work, not the nodes'

Status: current

**Problem.** Beside 40 users, five of them careless, the forecast should take at most 1.25 times its time alone.
With preemption of steps ([journal 130](130-preempting-steps.md)) it took 1.48 times.

All runs are `python -m bench --hosts ... --size real-load --scenario shared --spare 4`: 12 nodes on one-core VMs,
and the users on four more. Other code changed between the rows, which is why the calm cycle falls.

| change | alone, s | beside the users, s | ratio |
|---|---|---|---|
| preemption only (e0c033b) | 46.6 | 69.2 | 1.48 |
| long ordinary jobs get 3% of the cores while a forecast runs | 37.9; 39.9 | 64.7; 59.3 | 1.71; 1.49 |
| also: ordinary runs share two iterations a second, from the start of ingest | 39.3 | 42.5 | 1.08 |
| the same, on a651468 | 32.3; 31.5; 31.9 | 41.5; 46.3; 40.8 | 1.28; **1.47**; 1.28 |
| with the longer timeout below (7948ff5) | 33.6; 34.5 | 47.9; 48.1 | 1.43; 1.39 |

**The wrong guess** was that slow models, which fill every gap between the forecast's steps, delay its messages and
flushes. Throttling them showed no gain by itself. It stays because it also holds back users' compilations, which
otherwise take half of a node's core, but we have not measured its worth apart from the next change.

Sampling each thread's processor time showed the cause. The leader's core was full: 24% for the protocol thread, 7%
for consensus and 25% for the tunnels, which left its own steps 10 to 20%. Ordinary runs were allowed one iteration a
second *for each node*, but most of their cost is log entries, and those fall on the leader alone. On 400 nodes the
same rule would have allowed 400 a second. The rate is now fixed.

**What is left** is work that no rule limits: creating, loading, forking and deleting. One careless user makes and
deletes forks as fast as the quota allows, and each is an entry that every node applies. In a cluster under 50 nodes
the leader also computes a share, so the forecast waits for it. A limit on each user's rate of log entries is the next
thing to try.

**A side effect.** In one run, the compilation of an oversized module was throttled for so long that its request
timed out after 60 s, and got 503 in place of 400. The benchmark counts that as a failure. The timeout is now 280 s.
