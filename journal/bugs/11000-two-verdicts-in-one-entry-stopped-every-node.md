# 11000. Two verdicts in one entry stopped every node, at every start

Status: current

Area: checks and costs

**Found by** an outside test that flipped one bit in the compiled model of one node, while eight forks ran.

**How it showed.** Every node that applied one entry panicked, until no majority was left. The entry was committed, so each start ended there again, and no simulation could be read.

**Cause.** Samples of two runs found the fault at once, and the leader put both verdicts in one entry. The first replaced every run in which the node had a part. The second looked up its run, which was gone.
Only two decisions allowed for that. The others relied on the order in which the leader collects them.

**Fix.** The ledger skips any decision whose run is gone, in entries of every format, so a cluster that has such an entry starts again. A verdict is the exception if an earlier decision of its own entry replaced its run.
It may name a second node, or a second model, and that node would never be sampled again. So the node is still named, and its work is still put in doubt.

Reading every `expect` and index that an entry can reach found five more that depended on the leader or the gateway: a turn or a draft of a deleted simulation, a run with no plan, a piece that the
initial state lacks, and a mark before a batch's first iteration. Each now does nothing. `StartRun` could also make a second head, if the run that it was to follow had been replaced. It now starts none.

**Test.** `two_verdicts_on_one_node_share_an_entry_of_any_format`, the property test `no_order_of_decisions_and_commands_stops_a_node`, and
`test_a_folder_with_two_verdicts_in_one_entry_opens_with_every_commit`, whose folder release 0.3.0 wrote and cannot open.
