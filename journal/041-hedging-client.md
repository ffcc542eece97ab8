# 41. The client asks a second node when the first is late

Status: current

**Problem.** Any node answers, but a client cannot tell a paused node from a busy one: the kernel
accepts the connection either way. `observe` is on the main job's clock, and on a forecast day one
node runs at a tenth of its speed. A fixed timeout short enough for a read would cut off an honest
8 MB upload.

**Choice.** Requests are idempotent, so a late one is sent to a second node and the first answer
wins. Late means three times the median of the last 15 requests of that kind and size, and at least
0.2 s. When the whole cluster slows down the median follows, so hedging adds no load just when there
is too much. A node that was overtaken is avoided for 20 s. Waiting for a commit is a poll of one
second, hedged in the same way. Probing `/v1/health` instead was considered and not built: a slow
node passes the probe.

Eight local nodes on a 32-core Xeon VM at load 105. One node that is not a voter is stopped by
SIGSTOP while a client that knows it is calling. Milliseconds:

| call | calls | healthy: median | paused: median | paused: worst | calls over 100 ms |
|---|---|---|---|---|---|
| `sim.status()` | 200 | 2.7 | 2.7 | 204 | 1 |
| `observe`, 1,000 rows | 200 | 7.7 | 8.2 | 238 | 1 |
| read a window of 20 x 64 x 64 | 100 | 2.6 | 2.9 | 205 | 1 |

**`http.client`, not urllib3.** The loser of a race may be blocked in a send to a paused node, and
has to be cut off from another thread. That takes the socket, which a pool does not hand out.

**`read` does not go through Zarr.** `xarray.open_zarr` is tied to one URL, so its Dataset dies with
that node. `read` is an xarray backend over the same transport, and asks for exact windows: 2.6 ms
for the window above, against 5.4 ms by Zarr's whole chunks. A test requires the two Datasets to be
identical.

## Two things that were wrong

**The first batch was slow.** Sending twelve batches of 250,000 rows cost the client 1.26 s of CPU
the first time and 0.10 s after that. `pyarrow.array` imports pandas to convert any NumPy array.
Wrapping the buffer directly brought the first time to 0.26 s, in a run whose later times were 0.17
to 0.20 s.

**A client forgot to keep up.** It refreshed its list of nodes only while it was making calls. Under
Slurm, one allocation drained into the next while the client sat idle, and every node that it knew
was gone. It now also learns from each `status`, and reads the cluster folder again when nobody
answers (c5f407e). A client that has only a URL can still be stranded in this way.
