# 5. Power cuts on separate machines

Status: current

**Why.** Killing a process keeps the page cache, so on one box a missing flush cannot be seen. The
simulator drops unflushed writes, but that tests our model of a disk, not the system calls.

**The run** (e1e780b). Eight one-core VMs ran a node each, on a file system that loses unflushed writes
when its power is cut. A ninth ran the recorder for 230 s, over HTTPS:

```sh
python -m tests.faults record CLUSTER history.jsonl --urls URL... --seconds 230 --shape 40 120 160 --rows 20000
```

| second | fault |
|---|---|
| 25 | power cut on the founder, back after 4 s |
| 38 to 52 | two machines cut off from the other six |
| 63 to 70 | power cut on all eight, one after another within 4 s, and all started again together |
| 104 to 116 | a one-way cut between two machines and the rest |
| 124 to 136 | a cut between two machines only |
| 144 | power cut on one, back after 3 s |
| 154 to 162 | one paused |
| 174 | one machine destroyed for good |
| 199 | power cut on another, back after 3 s |

**Result.** The record has 328 commits, 2,539 acknowledged sends and 117 failed ones, 4,163 answers about
the newest commit, and 37 whole reads. Every commit's digest equalled the reference's for the
acknowledged first iterations, and no promise was broken.

It is one run, and its reads are few: each of a superseded commit replays up to 50 iterations, on one-core
machines that are also being broken.
