# 1601. Move a state by whole blocks, and hash it once

Status: current

**Problem.** One client loaded 0.24 GB/s and read 0.7. It packed and hashed its source four times, on four threads. Pieces and
windows went to any node, which relayed them. The protocol's thread cut every window, and an assignment flushed three raw copies.

## The check that all pieces come from one source

A stored hash covers slabs in C order, and must exist before the simulation does. Pieces are blocks, known only afterwards.
Two further passes showed that each block, read alone, had the hashed cells.

| option | result |
|---|---|
| One pass, with only the pieces' digests | Clients that share a load could not compare their sources, and stored hashes would need a second code path |
| Hash each piece's part of each slab | The pieces are not known yet, and 4 GB has about 100,000 such parts |
| Sums of 64-bit words, weighted by position | Two changed signs cancel |
| Sums of 32-bit words, weighted by position, for each of 2^17 blocks of the tree | Chosen (`client/box_sums.py`). The pass that hashes also fills a table of 1 MiB, which gives any block's sum |

So a source is read twice, and its hash is what it always was. A box that does not match is cut from the hashed slabs, as before.
A computed source is still read once more, to tell noise from change.

## The rest

- Adjacent pieces are read together, up to 16 MiB, and sent in an order that keeps all nodes busy. Each goes to its runner.
- The bytes in flight begin at 32 MiB, and grow to 128 only while answers are prompt.
- An assignment's pieces of up to 16 MiB are coded like blocks, and stored on the nodes whose steps read them.
- Large windows are asked of a holder, cut on other threads, and queued behind small windows.
- An export codes and writes its own chunks, since Zarr's writes share one thread. It drops each from the page cache.

## Measured

`python -m bench.bulk --gb 0.5 --nodes 3`, with the client and the nodes on three cores of a busy VM. That shows processor time, and
not what more cores give. There was one run before, and three after, all before exports dropped their pages.

| | before, s | the client's processor time | after, s | the client's processor time |
|---|---|---|---|---|
| load | 4.0 | 4.7 | 1.9 to 2.6 | 2.7 to 3.1 |
| assign | 7.4 | 5.5 | 3.5 to 4.4 | 4.6 to 5.1 |
| read | 1.6 | 2.6 | 1.5 to 1.6 | 2.3 to 3.3 |
| export | 2.5 | 3.1 | 2.0 to 2.1 | 3.7 to 4.2 |

In turn with 0.2.0, three runs each, loading took 1.9 to 2.1 s against 3.1 to 6.6, exporting 1.3 to 1.7 against 1.6 to 2.1, and reading
1.1 to 1.6 against 0.6 to 1.4. So reading is slower than that release on so few cores. The iteration that applies an assignment took
the nodes 4 to 10 s, against 2 before. Decoding the pieces is a part of that, and other changes lie between the two.

**Not explained.** In one of five assignments of 1.2 GB by two clients, the nodes stored about three quarters, and then nothing for
32 s, until the run was ended. They logged no warning.

**A wrong guess.** We expected TLS and the GIL to lead a read's profile. Clearing new pages did: 43% of the client's time in a read,
and 38% in an export, because this VM returns free pages to its host. Decryption took 10%. A result's pages cannot be
avoided, so larger machines use more threads for them.

## One member

A read names a span of each cell's bytes, so one member of 40 moves a fortieth of the bytes. It does not cost a fortieth of the
nodes' time. Members lie side by side, so cutting one touches a cache line for each cell. For 30 x 128 x 128 cells, all members took the
nodes 60 ms. One took 14 ms, of which cutting was 5, and its lease 5 more. A transposed copy in the cache would save the cutting, at
twice the memory. It was not built.
