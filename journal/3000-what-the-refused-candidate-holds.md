# 3000. What the refused candidate for 0.3.0 holds

Status: current

**Problem.** A candidate for 0.3.0 failed one test ([3000](bugs/3000-decoding-a-table-took-three-times-what-it-reserved.md)), and was never released. It mixes fixes with features and speed work.
The bugs that came to light next were all shown on its ancestor, 1fa55793, so the fixing starts there.

**Where it is.** Its own commits, such as 89b59254, were not kept. Its last tree was, and is in the history as one commit, ac3a907a, merged with `-s ours`.
Entries 1870 to 1960 describe that tree, and not the present one. The commits and tests that they name may not exist here.

| part | entry | here |
|---|---|---|
| A small node decodes a chain in passes, and gets smaller blocks | [1900](1900-a-chain-is-decoded-in-passes.md) | taken |
| A lazy read outlives several restarts; the cross-check uses a batch's reach | 1960, 1871 | taken |
| Mended checks: random models, fuzzing, the wheel, a Slurm test; launchers in a private network | 1920, 1930 | taken |
| A vote passes to a silent learner; hedged uploads avoid a draining node | 1910 | taken |
| A revoked token's requests; simulations with predecessors of an older format; the recording of format 9 | 1912 | taken |
| Its fix for leases on full disks | 1901 | left: [3600](3600-a-lack-of-room-evicts-a-leased-commit.md) replaces it |
| Relief within a cycle, hedged rows, coded chains, reused threads, a faster export and archive | 1870, 1940, 1950, 1951 | left: speed |
| The error code `needs_second_machine`, the compiler's new layout, the version number | 1920 | left |
| New faults and drills of the audit; the faster runner of planted bugs, and their mended tests | 1960, 1930 | left, and worth taking |

**What it measured.** On 50 machines of 8 cores with AVX-512, the slowest cycles of two forecast days took 19.7 and 22.4 s, against 29.8 s for 1fa55793. A cycle that lost one rack of ten took 19.5 s.
Reads were about twice as fast, and exports three times. Most changes were not timed alone. [1871](1871-the-figures-of-0-3-0.md) has the commands.
