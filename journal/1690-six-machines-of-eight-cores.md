# 1690. Six machines of eight cores

Status: current

## The questions

A capped link on one box costs no processor time, and keeps its speed under load. Links between VMs are tunnels, and may do neither.

1. What does such a link carry, with one connection and with several, beside idle and busy cores, and at what cost?
2. With 48 shares, does a calm cycle take at most half of bce1a305's time, with no node declared late and no voter replaced?
3. What limits a cycle then?

## The links

Six AMD EPYC VMs of 8 cores, 3 ms apart, all sending and receiving random bytes over plain TCP for 3 s. Their disks wrote 1.5 to 3.0 GB/s.

| each machine sends on | it receives, MB/s | cores spent |
|---|---|---|
| one connection | 63 to 206 | 0.7 to 1.4 |
| four connections to one peer | 115 to 314 | 1.1 to 1.7 |
| one connection to each of two peers | 213 to 421 | 1.7 to 2.0 |
| one to each of five | 310 to 380 | 1.9 to 2.2 |
| the same beside eight busy processes | 256 to 321 | 1.5 to 1.9 |

So a connection is a limit of its own, and a gigabyte costs about 6 processor seconds, which no node's account shows.
On e8a45c21 a calm cycle took 43.0 and 33.0 s. Its two anchors took 6 to 9 s of that, ingest 5 to 7, and the first iteration 3 to 4.
One cycle of a forecast day took 71.6 s.
