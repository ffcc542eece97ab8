# 1600. A row crosses each link once, coded

Status: current

[1740](1740-one-batch-stage-by-stage.md) replaces the coding, and has holders pass parcels on sooner.

**Problem.** On six machines of eight cores, 36 million rows from four clients took 6 s to ingest, while the cores idled.
A client sent 32 bytes a row to a gateway elsewhere, the gateway sent 40 to each of two holders, and a runner fetched 40 more
for each block that the row reaches, even if it held the parcel. A client's machine did all of this.

## The floor

A row must be on three machines and at its runner. If the client's machine is one of them, two crossings remain, and a third
unless the runner is a holder. The job's rows are noise in their low bytes: their byte planes have an entropy of 24.8 bytes a row.
So a client's machine must send 25 bytes for each of its own rows. These figures are counted, not measured, and leave out twins.

| | bytes a row on all links | MB sent by the busiest machine | seconds at 300 MB/s |
|---|---|---|---|
| six machines, before | 151 | 980 | 3.3 |
| six machines, now | 71 | 470 | 1.6 |
| six machines, floor | 50 | 300 | 1.0 |
| 50 machines, before | 162 | 1,370 | 4.6 |
| 50 machines, now | 86 | 520 | 1.7 |
| 50 machines, floor | 50 | 470 | 1.6 |

## Decision

| change | what it saves by itself, by counting |
|---|---|
| A client sends to the node on its own machine, if that has four threads | 27 to 31 bytes a row |
| That node sends a parcel once, and each holder passes it on (`transfer/chain.rs`) | half of the load on the client's link |
| Rows cross links as byte planes in Zstandard (`transfer/row_coding.rs`) | 40 bytes become 26.7 (measured) |
| A holder serves itself | 40% of the fetched rows on six machines, and 4% on 50 |
| Clients' machines are spared if they are up to 40% of all, not 25% | 16 clients among 50 machines now count |

If a share `s` of the machines send, sparing them gives each of the others 2.1 `s / (1 - s)` times a client's own bytes to send.
Not sparing them gives a client's machine `1 + 2.1 s`. The two meet near a half.

The gateway drives the chain: it asks a holder to pass the parcel on, and gets the next holder's answer. So holders keep no
state, and a failed or late hop falls back to the ordinary upload with its hedges. The price is coding each parcel twice. Only
three parcels use the gateway's link at once, and each hop goes to the least busy of three nodes.

## Hedges were the larger fault

Six nodes in network namespaces, links of 40 MB/s, four clients and 12 million rows. All shared three busy cores, which limited
every run, so bytes mean more than seconds. Each figure is one run, with the same digest.

| | ingest, s | bytes a row, to the first commit |
|---|---|---|
| before | 22.8 | 340 |
| the changes above | 9.4, 11.4, 12.4, 18.7, 20.0 | 111, 146, 158, 214, 239 |
| and one hedge at a time | 9.3 | 97 |

A client hedged each of its eight batches after 1.8 s, and again after 4.7 s, over the link that was the cause. Now one bulk
request at a time is hedged. If the hedge wins, its node is avoided and the others follow at once.

## On six real machines it gained no time

Ingest took 6.5 and 6.2 s, against 6.9 and 5.4 before, though on slower links: 190 to 290 MB/s against 310 to 380. A client's machine
sent a steady 125 MB/s, up to 690 MB in all, where we had counted 470. Twins' rows, moved blocks and an anchor's copies are not in
that count. A machine's traffic in and out together was near the speed of its tunnel, so those links may not be duplex as the table
assumes. The two machines with no client sent far less than the others. With four senders among six none is spared, so the next thing
to try is to give the first hop to a machine with no client. Selecting and sorting rows also took 1.3 s after the last acknowledgment.

## What did not pay

| option | result |
|---|---|
| Parquet with `BYTE_STREAM_SPLIT` and Zstandard in the client | 27.0 bytes for 116 ns a row, and it saves no crossing |
| Differences between sorted rows before coding | 0.3 bytes a row |
| One Zstandard stream, flushed after each plane | 130 ns a row to code and 51 to decode, against 66 and 32 with separate frames, word-wise transposition and larger stripes |
| A negative level of Zstandard | 1.5 bytes more, for a third less time |

**Not built.** Dividing a batch among its rows' runners would reach the floor of 50 bytes. But no plan exists for a cycle's
first batches, each batch would wait for the slowest of all machines, and at full size the clients' links are the limit anyway.
A row that reaches two blocks of one node is still sent to it twice, which is about 8 of the 86 bytes. Parcels stay plain on
disk, so that small nodes can read them in slices.
