# 271. Only the second holder takes a backup step, and a short pause is waited out

Status: current

**Problem.** Speeds drift faster than plans can follow: on 270 machines the mean node waited for 14 to 21 s of a cycle
([journal 187](187-270-machines.md)). Only a block's second holder can take its step
([journal 165](165-backup-steps.md)), and that node is often busy too. Also, every commit needs every node, so a
different node paused in each iteration costs 60 to 80%.

Figures are from 16 one-core AMD EPYC VMs, in turn: `python -m bench --hosts ... --size real-load`, with `--cycles 2` or
`--scenario forecast-day --cycles 1`. Each cell is one run, and its single iterations were checked.

## Who may take a step

Commit 88149c5 made backup steps frequent: dense steps run last, and the runner supplies the halo
and the rows. With the kernel of that time they took a cycle from 30.8 to 29.0 s, and saved 1.7 s of idle time. The kernel
has since become faster, so we measured them again, beside a more general design.

In **any partner** (e370dc8, removed in 6bff3f8), a node that has finished an iteration asks every node whose halos or copies it
awaits. The offer brings the block and its halo, and the helper returns raw cells, which the runner encodes. A runner prefers
blocks whose rows the helper has, and keeps twice as many steps in reserve otherwise.

| | no backup steps | **the second holder** | any partner |
|---|---|---|---|
| two calm cycles, seed 2, s | 26.4, 25.6 | 26.0, 24.0 | |
| two calm cycles, seed 3, s | 24.4, 23.1 | 24.7, 20.8 | 29.0, 26.8 |
| the mean node's waiting in the first of those, s | 4.8 | 3.7 | 6.1 |
| its processor time, s | 12.6 | 12.9 | 14.1 |
| its traffic, MB | 612 | 666 | 768 |
| a forecast day's first cycle, s | 39.0 | 40.1 | 51.6 |
| the mean node's traffic in that, MB | 868 | 897 | 1,147 |

**Any partner lost by 17 to 29%, and even the waiting grew.** The likely cause is that the node which is behind pays for the
help. A byte costs about 10 ns to send here. A dense block of 25,000 cells takes about 30 ms to step. Its cells, halo and result
are over 1 MB, and each new helper needs about 8 MB of rows, or three steps' time. A second holder has the cells, returns a
coded record, and is the only node that ever needs the rows. Our wrong guess was that help is limited by who is idle. It is
limited by what the slow node must send. Where bytes are cheaper the result may differ, and we did not try 270 machines.

**The second holder stays,** for about 4% of a calm cycle. It gained nothing on the forecast day. A node takes about 24 such steps
in a cycle. The mean node waits for 15 to 18% of a calm cycle, and for 22 to 27% of a forecast day's slowest.

## A commit without a paused node

The aim was that the next node in rank takes a paused node's copies within the iteration. The iterations of `rotating-pause` show
why that is not enough. Three in four take the pause and 0.1 s more, so the other nodes' work is already hidden and the commit
waits for the paused node alone. That node is a runner as well as a holder. To commit without it, its partners must decode its
chains, fetch its rows and take its steps, and third holders must be sent whole blocks, since they have no chain. That is a
takeover. After a kill it makes one iteration last 1.5 to 3.1 s, and the pause lasts 0.75 s.

| `--scenario rotating-pause` | the cycle over the calm cycle |
|---|---|
| **wait: the timeout follows recent delays** | 1.58, 1.61, 1.80 |
| take over after a fixed 150 ms, with quarantines unchanged | ten iterations took 104 s, and we stopped the run |
| second holders take over with no verdict (journal 165) | 1.93 to 2.04 |

So **the target of 1.5 is missed,** and we did not build the transfer of copies alone. It would help only when the paused node has
already computed and flushed its own blocks, and it would send two shares of whole blocks each time.
