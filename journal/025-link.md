# 25. The link frames its own calls, inside rustls

Status: current, and extended by 1480 and 1581

## The problem

Every halo, copy, report and vote is a call between two nodes. On one-core machines, or with 1,000
nodes on 32 cores, each microsecond that a call costs is taken from the arithmetic. Calls stay parked
for seconds, are cancelled, and range from 20 bytes to hundreds of megabytes. HTTP/2 offers all of
that ready-made, so it had to be beaten by a wide margin to justify 250 lines of framing.

## What was tried

Both variants use the same TLS settings and the same socket wrapper. Both ends run on one thread, so
a figure is the CPU time of the two together, the kernel's included. 32-core Xeon VM, busy with other
work; range of three runs of `cargo run --release -p stratus-link --example cost` (two for the
connection). The HTTP/2 variant is the example `cost_h2` in commit 03734a0, with 256 KiB frames and
16 MiB windows.

| | own frames | `h2` |
|---|---|---|
| 20 B answer, one at a time | 11-15 µs | 15-16 µs |
| 20 B, 16 at once | 1.8-2.2 µs | 5.9-6.1 µs |
| 10 kB, 4 at once | 7.2-7.6 µs | 14.5-16.3 µs |
| 200 kB | 92-100 µs | 115-119 µs |
| 4 MB | 2.1-2.8 ms | 3.3-3.8 ms |
| memory of a connection, both ends | 25 kB | 79 kB |
| a new connection | 1.3 ms | 0.9 ms |
| 20 kB behind 64 MiB copies on its own connection (mean wait) | 1.3-1.6 ms | 32-42 ms |
| 20 B on another connection of the same thread (mean wait) | 0.9-1.2 ms | 8-12 ms |

Own frames won: half the CPU at the sizes that halos and copies have, and a third of the memory. They
read each frame straight into the buffer that is handed over, where `h2` delivers pieces that must be
joined. The waits differ because the link yields its thread after each 256 KiB, and gives each class
of length an equal turn. The handshake is the same in both; why it measured slower in `cost`, where
each of the 300 callers is a whole link with its own key, was not run down.

tokio-util's length-delimited codec was not built. It cannot interleave messages without the same
joining copy, and keeps a buffer for each connection.

## Smaller decisions

- **One TCP connection for each lane.** Priorities inside one connection cannot reorder what the
  kernel has queued, or pass a lost packet.
- **A quiet connection owns no read buffer.** rustls asks the socket for a few kilobytes at a time.
  The wrapper reads up to 264 KiB into a buffer that it borrows from the thread and returns once empty.
- **Silence is counted in ticks**, by one timer for the whole link, and not by the clock. A node that
  was paused lived through no ticks, so it does not wake up to declare its peers silent.
- **Only the caller closes an idle connection.** A call that crossed the callee's close would see a
  reset, which the protocol takes as proof that the process is gone.
- **aws-lc-rs**, since rustls has deprecated its `ring` provider. It builds with a C compiler alone.

## Wrong guesses

- The first handshake cost 1.5-1.6 ms, and the profile was all P-384: rcgen's default curve with this
  provider. Certificates are now on P-256.
- The first test of overtaking reported medians, and `h2` won it at 23 µs. Its first calls had waited
  until the copies were done, and the rest met an empty connection. The table has means.
- Encryption is not the largest cost. In the profile of `cost`, AES-GCM takes 25% and copies in user
  space 24%, most of them inside rustls. Taking over its record layer would save perhaps a fifth, and
  is not worth owning a piece of TLS.

The Cargo example that gave these figures has since been deleted. Commit 0f04562 has it.
