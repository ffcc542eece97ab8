# 311. A node that has moved does not show that a voter's disk is lost

Status: current

## The problem

Restarted voters need a wide quorum, which is all three of three. There is one exception: a majority is enough if every
other voter's disk is lost. A disk counted as lost when any other disk answered at its voter's address. Journal 200
found that a swap of addresses looks the same, and wrote it into the guarantees as a limit. The consensus simulation
left out old disks in the seeds that swap addresses.

The audit did not accept that limit. The promise is that no fault removes a commit, and here only one disk is bad.
We staged it on real processes, with voters A, B and C:

1. Copy A's folder, and kill B.
2. Send a batch, and commit iterations 4 to 6.
3. Kill everything. Put A's copy back. Give C's address to another node, and that node's address to C.
4. Start every node but C, and C 12 s later.

On three machines and on four, A and B elected a leader. The newest commit was then 3, the acknowledged batch was gone,
and nothing reported it. A restored virtual machine and addresses from DHCP are enough to cause this.

## Options

| option | why not |
|---|---|
| never count a disk as lost without `--lost-voter` | three machines that restart with one empty disk would need an operator |
| do not count the answer of another voter | mends three machines, but on four the node with no vote can take the address |
| record each voter's machine label in the membership | labels are optional, and follow the address wherever host names do |
| **a folder records whether it has had another address** | chosen |

A node whose folder has moved says so in its consensus reports. The voter whose address it has then counts as silent.
A node with a damaged log still counts as a lost disk, since it is one, whichever voter it was.

The mark is permanent. An old disk has an old membership with old addresses, so no later event makes the answer safe.

## What it costs, and what is left

- If addresses are swapped *and* a voter's disk is destroyed, three restarted voters may wait for `--lost-voter`. Before,
  they went on by themselves. They already waited if no node took the lost voter's address.
- A folder that has never moved still counts as an empty disk at a voter's former address. It cannot be told from that
  voter's emptied folder. So an old disk, a move and a *new* node at the former address are two bad disks.

## Tests

`test_an_old_disk_and_swapped_addresses_lose_no_commit` is the sequence above, and failed on both sizes before the change.
The consensus simulation has it as a scenario, and its random seeds now mix old disks with swapped addresses.

## What 4,900 new seeds found

`STRATUS_SEEDS=4000 STRATUS_FIRST_SEED=20000 cargo test -p stratus-consensus --test simulation random_faults` failed on eight
seeds. Another 900, from 7000, passed.

| seeds | cause | state |
|---|---|---|
| 20018, 21002, 21050, 23306 | the simulated operator also named the survivor of a pair as lost, and that voter believed it, so it led and never committed | fixed: a voter ignores a declaration about itself |
| 20468, 21299, 21611 | addresses were swapped and a disk was lost. After one declaration the status names another voter, and the simulated operator does not act twice | **open.** Nothing is lost, and the status says what to do. The stall is the cost that is described above |
| 20138 | no address changed. A pair's survivor still had `--lost-voter` when it was given a copy of its disk from before the replacement, and it led term 2 a second time | **open.** That is two bad disks by `docs/consensus.md`, so the nemesis passed its limit. The document wrongly called the option harmless afterwards, and now says to take it away |

[320](320-what-a-declaration-of-loss-can-promise.md) closes both open rows, and corrects the cause that is given here for the stalls.
