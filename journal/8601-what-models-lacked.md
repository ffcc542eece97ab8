# 8601. Extremes in statistics, stages after the aggregate, surfaces, and forks with other fields

Status: current

**Problem.** A commit could not record its strongest updraft or a rank histogram. A column maximum described the commit before, and had a `z`. A running forecast could gain no field without a trip through a client.
None of the four was allowed to change how a stored model is encoded, so that every older ledger and archive opens as it is.

## Extremes

The ledger, the sandbox and the fast path all add a step's words without knowing the model.

| option | verdict |
|---|---|
| a kind in `Statistic`, and the model passed to whoever adds | A new encoding of every model, and the model at a dozen more places |
| a histogram of the exponents | Not the value |
| **a word that says that it is an extreme** | Chosen |

An extreme's word is zero, or bit 126 above a key that orders floats. No sum reaches that bit, so `add_words` takes the greater of two words if either has it. The quantum is infinite, which was refused before.
A vector is a statistic for each member, as with fields. JSON has no infinity, so an extreme of nothing is recorded as the largest float, and the client and the compiled code turn that back.

## A stage after the aggregate

An entry with no module marks the aggregate's place among the stages. The last aggregate must now compute a margin too, but count only the block in its statistics. So it runs once on the block, and once on each box of the margin.
If that margin is not zero, a crowd of observations cannot be shared among nodes, as with substeps. An iteration may read 1,024 levels away in all, and not 128, since several sweeps may each read a whole column.

## Surfaces

| option | verdict |
|---|---|
| a second kind of block | It would touch the planner, halos, records, digests, archives and reads, for a field that a [product](8600-products-are-passes-of-ordinary-models.md) usually replaces |
| a copy on each level, which the model must keep equal | An export would lose what differed, and a simulation that began from it would have other bits |
| **a copy on each level, which added stages keep equal** | Chosen. Nodes know nothing of it |

The compiler already lists which lines assign each field. After each sweep that assigns a surface, a stage copies level 0 to the others. A surface that is only read, such as the ground's height, adds no stage.
The cost is honest but high: the memory of a whole field, and a stage in the sandbox whose halo is the whole column. Meshes with levels refuse it, since nobody has tried it there.

## Forks

| option | verdict |
|---|---|
| convert each block as the first step reads it | Every reader of the first commit, and repair, the archive and the digest, would need two layouts |
| a task of the coordinator | A new kind of run, with its own recovery |
| **a simulation that is loading, whose pieces nodes fill** | Chosen. Loading already survives faults, and is charged and limited |

The fork's entry takes the parent's batches, statistics and probes, and a lease on the commit. The client names each piece to a node that will hold it, with only the new fields' defaults. That node reads the parent's cells and stores the new ones.
No cell reaches the client. The price is that the client must stay until the pieces are in, or repeat its call.
