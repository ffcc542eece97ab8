# 705. Two kinds of run were paused for ever, though they fit

Status: current

Area: memory

**How it showed.** Runs near the limit were compared with 0.2.0, on nodes of 256 MiB. With a reach of 40 or 60 cells on five nodes, 0.2.0 stayed
within `--memory`, and [admission](696-admit-by-the-busiest-node.md) paused the run. So it did with a state of 256 MB on two nodes of 1 GiB and three of 128 MiB.

**Cause.** The estimate added up the halos of a node's boxes, which overlap, and doubled the sum. And a plan that balances memory gave
no node more than the median node, which is a small one if most are.

**Fix.** The estimate joins the boxes as the fetch does, and charges each cell to its sender and its receiver. Shares follow each node's memory.

In the other cases with wide halos or crowded rows, every run that 0.2.0 kept within `--memory` goes, and the two that are paused had reached 317 and 322 MiB.

**Tests.** `test_halos_that_overlap_count_once_and_so_fit` and `test_a_small_node_gets_a_share_that_fits_its_memory[most]`.

**Cost.** The leader visits the neighbours of each node's blocks once for each plan.

**The main job.** With the sizing guide's 475 MB for each node, one calm cycle at the real load on 8 nodes was admitted and right, and the largest node reached 436 MB:
`make bench ARGS="--nodes 8 --size real-load --memory 475MB --limit skip --check windows --cycles 1 --retention 0"`.
For the stand-in on 1,000 nodes the guide's formula gives 2 MB, which is less than a process. The guide now asks for at least 128 MiB. That run has not been made.
