# 353. The cost of each fault, on 16 machines

Status: current

16 one-core AMD EPYC VMs: `python -m bench --hosts ... --size real-load --limit skip`, mostly with seeds 21 to 23. The machines drift, and
calm cycles of one build differ by 10%. A scenario is compared with the calm cycle of its own run. A disk or link is capped before the
state is loaded, on a machine with no client, and is compared with the build's median calm cycle.

| fault | target | before ([270](270-overhead-explains-busy-time.md)) | fac8a96 | the later build | |
|---|---|---|---|---|---|
| none: the median cycle | | | 25.4 s | 25.5 s | |
| `slow-node` | 15% | 4, 8, 12% | 9, 8, 9% | | met |
| one link at 60 Mbit/s | 15% | 25, 7, 29% | 7, 2, 6% | | met |
| one disk at 5 MiB/s | 15% | 3, 15, 15% | 13, 21, 11% | 13, 10, 5, 3% | met by the later build |
| `rotating-pause` | 50% | 80, 58, 61% | 62, 62, 78% | 49.8, 47, 39% | met by the later build, barely |
| `lost-block` | 12 iterations | 16, 21, 14 | 5.5, 13.8, 15.0 | | **missed** |

The later build is 9b29a2a with the change of 6905d507. Every run checked single iterations. The runs of fac8a96 also passed the check
of a window through the whole first cycle; that check was not made for the later build.

- **The slow disk** was found only in the first iteration, because hedged uploads hide it during loading. A disk that stands out now gets a
  [trial](350-trials-of-links-and-disks.md), as a link does. In all four runs since, it was found before the cycle began. Two other runs are
  left out, because a mistake in starting them left the capped machine out. With 15 healthy nodes they took 27.0 and 27.4 s.
- **The pause** improved with 29e070b, which answers halo requests in parts and opens six iterations. That loosens the coupling
  that [351](351-a-paused-node-is-waited-for.md) describes. Its changes were not timed separately.
- **Lost blocks** stopped commits for 4.5, 4.5 and 4.8 s, where they stopped for 7.5 to 11 s in [173](173-dependency-cones.md). That gap alone
  is 11 to 12 iterations more than a usual one. The rest of the spread is the difference between a run's two cycles.
- **The slow node** cost 17% in one run shortly before fac8a96, in which another machine also slowed and the plan was corrected.

Not timed again: a link that is capped while iterations run, and any cluster of more than 16 machines.
