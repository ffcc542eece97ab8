# 260. Keep the cluster's traffic off the machines that send batches

Status: current for nodes with few cores; for others, replaced by 1600

**Problem.** On 270 machines ingest took 9 to 11 s ([187](187-270-machines.md)). Sixteen clients each send 600 MB from a
machine that also runs a node, and the slowest of them sets the time. On the one-core VMs a byte costs about 8 ns, so a
client needs 5 s of its core. By counting, the node beside it needs nearly as much at 400 machines:

| that node, during ingest | bytes | requests |
|---|---|---|
| stores nine parcels | 90 MB | 9 |
| serves their rows to a third of the cluster | 42 MB | 1,200 |
| prefetches its own rows | 42 MB | 1,200 |
| takes batches as a gateway, on average | 85 MB | 9 |

A second limit was hidden by small clusters. Each client sent to 16 nodes of its own choice. Among 400 nodes some node is
then chosen by four clients, and carries over 500 MB, almost as much as a client.

**Options for knowing that a machine is busy sending.**

| option | why not |
|---|---|
| The node reads its interface's counters, and refuses parcels | A refusal comes after the 10 MB have arrived. Several nodes on one machine would each see the others as foreign traffic. The simulator could not test it |
| The node reports it to the leader | The same measurement, and a second later |
| Run the clients on other machines | Good advice, but the job's clients share machines |
| The gateway records the client's address with the parcel | Chosen. It is exact, and every node learns it with the first parcel |

**Decision.** The ledger counts the next iteration's large parcels by the address of their sender
(`ledger/src/data/senders.rs`). A node with such an address:

- is the last choice for a parcel's copies;
- prefetches rows only when its machine has sent nothing for 2 s, or the iteration starts;
- is named in the `Stratus-Avoid` header, so that clients choose other gateways.

Nothing is refused, so no promise depends on the rule. It is off if more than a quarter of the nodes would be spared, as on
one box. Clients now send bodies of 1 MiB or more to all nodes in turn. Every client then meets a slow node sooner or later,
so the header also names the nodes that are degraded.

**Measured.** 18 one-core AMD EPYC VMs, real load. The benchmark was edited to use one client, which then sends 432 MB, near
its load at full size. Seconds of ingest, in the order of the runs:

| with the rule | without |
|---|---|
| 5.0, 4.1, 4.3 | 5.2, 5.0 |

That is about 12%, from few runs. On 18 machines the node has 100 requests where it has 2,400 on 400, so the gain should be
larger there. **It was not measured on more than 18 machines.**

## With it

- **A node that is lost or found slow during ingest is replaced at once.** Before, the plan waited for more batches or for
  `run`. On a forecast day that was 3 s in which nodes prefetched for a plan that could not be used.
- **A block that moves within a cycle gets its rows from its previous runner**, also if it was split from a larger block.
  That is one request in place of 133 at 400 machines. Merged blocks, shards and the blocks of a degraded node still use the
  parcels' holders. On 18 machines it makes no measurable difference.
- **The gradual opening of connections is deleted.** [161](161-prefetching-a-cycle.md) found it within the noise.
- **Kept, and now tested** (`scenarios/traffic.rs`): a gateway's own copy of a large parcel, asking every holder of a parcel,
  the pauses of repair, and the delay that lets messages gather in a large cluster.

**Not built.** Larger rounds of prefetching would save two thirds of the requests, but the last round would then be on the
clock, and the nodes without clients are idle during ingest. Compressing batches in the client would save little, because
the job's columns are noise in their low bytes, and would use the core that is the limit.
