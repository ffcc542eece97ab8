# 12100. A sample can accuse, but never clears

Status: current. It replaces the passes of [9601](9601-samples-and-doubt.md).

**Problem.** An outside test ended with wrong, trusted commits in five ways. The ledger forgot a node's unchecked work after a passed sample, when the commits expired, when the node left, in a fork that passed a sample
with another model, and in the archive. [Bug 9901](bugs/9901-another-model-vouched-for-a-node.md) had been one more. Each way of forgetting rested on a sample, which covers a part of one step of one model.

**Rule.** For each machine, a simulation keeps the first and last commit in which it computed a block or a shard alone. When a machine is named, everything from its first is in doubt. Forks and manifests inherit that record.
It is kept by a hash of the machine's label, since a node's id ends with its disk, and means nothing after a restore.

## How the doubt is narrowed

The first doubt usually begins at commit 1, so something must narrow it. These were weighed by reading the code, and only the last was built.

| option | outcome |
|---|---|
| a replay of the simulation itself | a node accepts a block that it has stored already. So a replay computes no anchor and no newest commit again, and would confirm the faulty node's own records |
| the client compares a fork's digests, and tells the ledger | any user could then end a doubt |
| a plain fork, which the ledger compares | with two machines and no verdict, the faulty one would get the same blocks again, and agree with itself |
| **a fork with `verify="all"`, which the ledger compares** | its blocks have other names, so all are computed, and twice. It needs no new kind of run |

`go-on` makes that fork, the *recheck*, stops it at the first difference, and deletes it. A second fork then goes on. One fork could not do both, since the service's forecasts must be left out from the first wrong commit on, and that is not known before.
What a recheck shows passes to the simulation's descendants, so a sound fork of a sound commit needs none of its own.

## The one assumption

A forecast's first lone commit has long expired. Such work counts as right once a later block of the same machine and model has proved right, which assumes that a fault lasts.
The first design kept only a machine's latest unbroken series of lone commits. But a twin that is late in one iteration begins a new series, perhaps after the fault began, and then nothing could end the doubt. So a record has one bit for each of the last 128 commits.
A fault that came, went and came again within expired history defeats this. The alternative is that no old forecast can ever go on after any verdict.

## Costs

- Every simulation with lone work of the machine stops, and not only those that it worked on lately. A recheck computes the retention twice.
- A simulation keeps about 50 bytes for each machine that has worked on it alone, and so does each manifest. Forks do not share that memory.
- Each run has one more sample for each node, and a sample's part is computed twice. A model's failure is reported later, since a second machine must take the step. [12101](12101-a-checksum-with-weights.md) has the times.
