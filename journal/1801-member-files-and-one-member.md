# 1801. Member files in a pipeline, and what one member costs

Status: current

**Problem.** Forty members of eight variables and 30 x 96 x 96 cells are 354 MB. On 8 cores they took 3.2 s to load, 2.6 s to assign and 3.7 s to write. Plain
NetCDF reads and rewrites them in 0.35 to 0.8 s.

## In

- NetCDF's library allows one thread. That thread now only reads, and others average, check, hash and store.
- The temporary file is ordered by the grid's blocks, so a piece is one run of each member. In C order, a mapping touched many times the pages that it used.
- Each variable is hashed as it is read, which saves a pass. So the hash of member files differs from that of the same cells in arrays.

## Out

Each file is opened once, and not once for each variable. Copying, fetching and arithmetic run beside the thread that uses NetCDF.

| fetch | the nodes' processor seconds |
|---|---|
| one member of one variable | 2.6 |
| seven members of one variable | 1.2 |

The number follows from the memory allowed. A state that xarray reads lazily from NetCDF is fetched on the caller's thread, since the library would otherwise have two.

`python -m bench.radar_letkf --assign`, one run each, on 8 cores of a busy machine:

| seconds | plain NetCDF | load | assign | write |
|---|---|---|---|---|
| before | 0.8 | 3.2 | 2.6 | 3.7 |
| after | 0.4 | 3.0 | 2.2 | 1.7 |

So a cycle's assignment and writing take 9 times plain NetCDF, and the target of 3 is missed. Plain NetCDF overwrites cached pages and flushes
nothing. A cycle calls the same library for two reads and a write, copies each file so that none is half written, and has three nodes of one thread
code and flush three copies, in 3 to 5 processor seconds.

**Memory.** With members of 80 MB, the client first grew by 181 MB. Fewer threads and fetches brought that under two members
(`tests/cluster/test_client_memory.py`). With members of 9 MB it grows by 50 to 85 MB, because two such members are only six pieces in flight.
With larger blocks and a nearly full disk, that test once showed 271 MB. Each failed or abandoned attempt kept its body until a garbage collection, through
its exception's traceback.

## One member

Reading 40 members one by one, each through `sim.read()`, should cost the nodes under three times as much as reading them together. It costs 7 to 13 times.
For 30 x 128 x 128 cells on three nodes:

| | the nodes' processor time, ms |
|---|---|
| all members together | 60 to 95 |
| 40 leases | 210 to 280 |
| 40 cuts | 180 |
| 40 answers, with gathering | 180 |

- A lease on the newest commit is linearizable, so it is a flushed entry of the log. The leases alone use up the allowance. Reusing a lease would need Raft's ReadIndex, which consensus lacks.
- Cutting all of a node's blocks in one job took the cuts from 205 to 180 ms, and the answers from 215 to 180. A cut is bound by memory: with cells of 160 bytes it runs as if it read the whole state.
- A transposed copy in the cache was not built. Its new pages would cost about 2.5 s a gigabyte here, and 40 cuts cost 2.3.

Assigning the members one by one costs the nodes 1.7 times as much as assigning them together.
