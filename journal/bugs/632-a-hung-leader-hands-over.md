# 632. A hung leader hands over, and logging never blocks a node

Status: current

Area: leaders and links

**How it showed.** The reader of the leader's stderr stopped. The next line blocked the main thread, and four sound machines
committed nothing, because the consensus thread went on sending heartbeats.

**Cause.** Lines were written by the thread that logged them. Consensus never asked whether the node that it led for was running.

**Fix.** There are two, since a main thread can hang for other reasons.

- A watchdog on the consensus thread counts periods in which the driver has not advanced. After 5 s the voter hands over, and starts no
  election until the driver runs again. It still votes. Each hang that ends doubles the limit, up to 80 s, so that voters which
  are all slow to take up the leadership do not pass it round for ever.
- One thread writes the log from a queue of 4 MiB. A panic and the reason for an exit go through it too, with a timeout. A thread waits
  for its own line, so that a killed node has logged what it did, but all threads together wait only about 50 ms in each second.

**Tests.** `a_leader_whose_main_thread_hangs_is_replaced` in `crates/node/tests/cluster.rs`, and
`test_a_node_works_and_stops_while_nobody_reads_its_log`. Both failed before the change.

**Cost.** One more thread for each node. While stderr is blocked, lines beyond 4 MiB are lost, and so are the queued lines if the
node ends. The number of dropped lines is logged afterwards.
