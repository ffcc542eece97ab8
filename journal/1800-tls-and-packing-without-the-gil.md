# 1800. The client encrypts and packs in an extension

Status: current

**Problem.** With TLS on by default, a large read took three times as long as in 0.2.0, and more threads did not help
([1690](1690-six-machines-of-eight-cores.md#moving-a-state)). Python's `ssl` returns one record of 16 KiB a call, and releases the GIL for
each. A gigabyte is 61,000 handovers of the GIL between threads, and a wake-up on these VMs costs tens of microseconds.

## Options

Only the last was built. The others were judged by their interfaces, and not timed.

| option | why not |
|---|---|
| pycurl, curl_cffi | They call Python for each chunk, so the GIL is taken as often |
| A binding of reqwest | Hedging must abort a send that is blocked, and must know whether a request was sent whole. Clients also fork |
| One thread decrypts at a time | It ends the handovers, but limits a client to one core |
| rustls in an extension, under `http.client` | Chosen (`crates/native`). Python keeps the socket, so pools, aborts, retries and their tests did not change |

Maturin builds a program or an extension, and not both. `python/build_backend.py` builds the extension first, and then calls maturin.
setuptools-rust builds both, but would have replaced the build that links against an old glibc. The extension has a profile of its own,
because `panic = "abort"` would end the user's program.

rustls is stricter than OpenSSL. It refuses an authority's own certificate at a server, which is what `openssl req -x509` makes, so
`trust.rs` allows that one case. It also ignores the common name, and that is an upgrade step.

## What each change gained

`python -m bench.bulk --gb 1 --nodes 4`, with the client and nodes on 8 cores. The other 24 cores and the disk were busy, so times vary by a
quarter. Each row adds to the one before, and is one run.

| seconds | load | assign | read | export | applying, in the nodes' processor time |
|---|---|---|---|---|---|
| 0.2.0, with no TLS | 4.5 | | 0.9 | 1.8 | |
| before | 2.9 | 4.1 | 3.2 | 3.0 | 16.3 |
| TLS in the extension | 3.4 | 4.4 | 0.9 | 1.2 | 16.3 |
| packing and sums in the extension; pieces of 4 MiB; fewer overlays at once | 2.4 | 2.1 | 1.1 | 1.3 | 14.6 |
| buffers reused | 2.6 | 2.3 | 1.4 | 1.8 | 8.6 |

- Packing and sums took the client's time in a load from 6.3 to 4.9 s. Larger pieces took the nodes' time in an assignment from 8.2 to 6.3 s.
- Reusing buffers halved a read's memory, from 150 to 70 MB, and gained no time that we could measure.
- The last figure for applying is not the buffers' gain: that run wrote 0.7 GB and the others 1.8. Two other runs took 13.1 and 13.9.
  Two thirds of that time is still new pages.

**The floor.** A read now takes 4.5 processor seconds a gigabyte in the client, and 1.3 in the nodes. Of those, 2.6 are the first touch of the result's pages.
A load writes three copies, which come to 1.05 times this state, so the disk alone needs 2.5 s for 4 GB at 1.7 GB/s. Each client that shares a load
still hashes all of it, at 1.8 s a gigabyte, so only the sending adds up.

**What failed.** Reading arrays in boxes of 2 MiB, which stay in the cache, took hashing from 1.8 to 2.4 processor seconds, and from 0.6 to 1.1 s.
Python's own work for each box outweighs the misses. It is in the commit "client: pack cells natively, reuse buffers, and pipeline member files".

**The stall of [1601](1601-moving-a-state-by-blocks.md).** Twelve assignments by two clients did not show it. One test that moved 1 GB on a nearly full disk did stall, for
a minute. The nodes answered 503 because the disks were full, the client retried in silence, and only its timeout gave the reason. That is the
likely cause, but the first run's disk was not recorded.
