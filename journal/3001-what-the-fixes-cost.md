# 3001. What the fixes of 1fa55793's bugs cost the forecast

Status: current

**Method.** `make bench ARGS="--nodes 16 --size stand-in --scenario forecast-day"`, on one otherwise idle machine. Each commit ran four times, in turn. Every answer was right.

| commit | a cycle in each run, s | median |
|---|---|---|
| 1fa55793 | 3.97, 4.50, 4.57, 4.56 | 4.53 |
| ecd58a04 | 4.17, 4.20, 4.35, 4.54 | 4.27 |

**Result.** The ranges overlap, so no cost shows. The CPU time was 1.005 times that of 1fa55793.

**Limits.** ecd58a04 has the first fixes of the decoder, of members, of `set_aside`, of the service and of the archive. They were timed together, and not singly.
The later ones, such as those of leases, of quotas and of the operator's tools, were not timed. Nor was a cycle that loses a rack.

## Memory, leases, joining and halos

The same method, on a machine of 32 cores, with three runs each. Every answer was right.

| commit | a cycle in each run, s | median |
|---|---|---|
| 6e6e6bac | 4.29, 4.45, 4.00 | 4.29 |
| b85ee339 | 4.11, 4.40, 4.07 | 4.11 |

No cost shows, and the CPU time was 0.955 times as much. 6e6e6bac has the fixes that were not timed above. b85ee339 adds one pool for runs and requests,
reserved leases, the digests of halos, the rule for joining, and the compiler's windows. These too were timed together. Later fixes were not timed.

## Reads, turns and repeated uploads

The same method, with three runs each. Every answer was right.

| commit | a cycle in each run, s | median |
|---|---|---|
| 7bbb2b74 | 3.86, 4.26, 4.20 | 4.20 |
| d26d446a | 4.32, 4.10, 4.77 | 4.32 |

The median is 2.9% longer, and the CPU time 3.6%. The ranges overlap, and the slowest run waited much longer for its host's cores than the others.
The fixes numbered from 5000 were timed together, and not singly.
