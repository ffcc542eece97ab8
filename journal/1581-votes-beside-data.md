# 1581. Where a report or a vote waits behind data

Status: current

**Problem.** On six machines of eight cores, healthy nodes were declared slow and voters lost their seats, always while
batches filled the links. Reports and votes already had connections of their own.

**Method.** `python -m bench.saturation`: two network namespaces, a link of 40 MB/s with a queue of 20 ms, and 50
connections that fetch data, under BBR. CUBIC was not measured. Figures are round trips of a
2 kB call in ms, on a busy 32-core VM. The data ran at 37 MB/s throughout.

| | median, before | after | longest, before | after |
|---|---|---|---|---|
| a queue that heeds priorities (1,000 packets) | 135 | **0.9** | 269 | 94 |
| one queue for all, three runs | 26, 27, 28 | 29, 27, 25 | 391, 348, 324 | 189, 195, 486 |

- **In a queue.** Control and consensus sockets now have a priority and a DSCP class, at both ends. The callee learns the
  lane from the name in the TLS hello.
- **After a drop.** A small message has no later packet to reveal its loss, so it waits for TCP's timer: 200 ms, doubling.
  These sockets now start at 40 ms, and do not double at first. With one shared queue that overflows all the time, repeated
  drops still gave one wait of 486 ms.
- **On a thread.** I/O threads start at four threads, where they started at sixteen. Each connection yields after 256 KiB.
  On one thread with no cap, beside 0.7 GB/s, a call took 2 ms and at most 8.
- **On the disk.** The store has one direct write of at most 4 MiB under way. A small write and flush took a median of 2 to
  6 ms beside a store that wrote 1 GB/s, and 4 ms without it. Nothing was changed.

**Not built: a window for each connection, from TCP's measured delay.** With a queue of 1 s, BBR kept 115 kB queued for each
connection. That is less than the smallest window that we would dare to set.

## More connections for copies

Between two of those machines one connection carried 63 to 206 MB/s, and four carried 300. So bulk calls take the least busy
of up to four connections to a peer. Since each adds to the queue (10 gave a median of 9 ms, and 50 gave 24), a node adds none
while eight are busy.

## Copies in a link

In a receiver's profile, copies in the process took 18%, decryption 11% and the kernel most of the rest. A sender's copies
took 7%. Records are sent and stored without a copy of their own, so these are in rustls and our read-ahead buffer. Its
unbuffered interface would remove one of the receiver's three, an estimated 0.1 s of a stand-in cycle. The others need a
record layer of our own, which [entry 25](025-link.md) refused. Neither was built.
