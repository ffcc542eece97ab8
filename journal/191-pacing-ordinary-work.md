# 191. Pace ordinary work where it enters, and count all that a simulation holds

Status: current

**Problem.** Priority applied only to steps and compilations. One user's `sim.ingest` of Parquet files made the
forecast 10 to 14 times slower on one-core nodes, because decoding, sorting and replicating ran at a better niceness than
the forecast's steps. There were eleven limits on users, and none bounded a rate. Three accounts also missed bytes.

## The processor

| option | why not, or why |
|---|---|
| give decoders and sorting a worse niceness | TLS, copying and the parcel's three writes run on the threads that also carry the forecast's halos, on three nodes. Niceness cannot separate those |
| pass each job's priority through the fair-share scheduler | the same, and strict priority would stop all reads of experiments for a whole cycle |
| **a token bucket for bytes, at the HTTP interface** | it bounds every later cost of a request at once, on every node. It is the rule that [journal 135](135-the-forecast-beside-forty-users.md) found to work for iterations |

While a run with a priority above 0 works, uploads, reads, creations and forks of other simulations share 1 MB/s at each
node, and users take turns. A request goes ahead when the earlier ones are paid for, so a request of any size fits and a
single small one does not wait. Each user also has one rate of requests, in which a change counts as 20.
The five limits at each node, and those on tags and leases, are no longer settings. Five settings remain.

On three nodes with a core each, 50 iterations beside one user's `ingest` now take 1.6, 1.1 and 1.3 s, against 1.2, 1.0 and
1.0 s alone. What is left is the first upload at each node, which goes ahead before it is paid for.

The throttle that gave ordinary *steps* 3% of a core is gone. Journal 135 had measured no gain from it.

A replay took its simulation's priority, so any reader of the forecast's old commits held all experiments to two
iterations a second. It now has ordinary priority if an ordinary user holds its lease. Beside such a reader an
experiment does 43 iterations a second, and 34 beside a reader of an ordinary simulation (three nodes on six busy cores).

## The accounts

| missed before | now |
|---|---|
| the records of retained commits, with up to 256 statistics each | reserved in `ledger_bytes` when the run is asked for |
| a failure's message, which quoted up to 1 MiB of source | cut to 4 KiB, which each simulation reserves |
| the batch and commit tables | counted in `disk_bytes`, except for the segments that a fork inherits |
| idle simulations shared the spare disk with the forecast, which then wrote 7 times the bytes | only working simulations of at least the same priority share it. Beside 62 idle forks a cycle flushed 146 MB, and 205 MB alone |

## Clients with no token

A request's headers may take 16 KiB, where the default let 2,040 connections hold 822 MB. A connection counts as idle
until its token has been accepted, so requests with a wrong token are closed first when connections run short.

## Beside 40 users

`python -m bench --hosts ... --size real-load --scenario shared --spare 4`, with 12 nodes on one-core VMs:

| | a cycle over the calm cycle | a node's processor time, s |
|---|---|---|
| before ([135](135-the-forecast-beside-forty-users.md)) | 1.28 to 1.47 | |
| e9d5464 | 1.56, 1.25, 1.43, 1.57 | 18.5 to 23.5, against about 12 when calm |
| with the throttle on ordinary steps put back | 1.45; a second run did not finish in 300 s, and was not examined | 17.2 |

**Pacing did not help here, and the target of 1.15 is missed.** We guessed that slow models were again filling the gaps
between the forecast's steps. The throttle removed some of that processor time, and the cycle stayed within the same range, so it stays
out. The cause is not found.

Each run of e9d5464 also got 503 for an oversized model. A refusal was logged under a call that was made before the compilation,
and the ledger had probably forgotten that call's index by then. A request that names no call no longer logs its refusal, and
the one run that finished after that change passed.

## What is not done

The quota and the cluster's reservation are still two formulas. The quota reserves a run's anchors when the run is asked
for, and the reservation counts them one at a time, so merging them would change which runs are refused and which pause.

[Journal 370](370-one-footprint.md) has since merged them, and [journal 371](371-what-forty-users-take-from-the-forecast.md) found the cause beside 40 users.
