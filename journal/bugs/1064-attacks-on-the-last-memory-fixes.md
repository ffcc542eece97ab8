# 1064. Attacks on 715 to 719 and 997, and one more copy of a large parcel's rows

Status: current

Area: memory

The reviewer wrote none of these fixes. All attacks used real processes. A peak is the kernel's `VmHWM`, which includes about 25 MiB of the program's code.

| fix | weak spot | attack | result |
|---|---|---|---|
| 715 | rows that are requested in parts may be lost, doubled or reordered | 5 million rows, nearly all in four cells, on three holders of 128 MiB that are killed in turn during the run; an ordered model and a sum; then old commits are read | every answer was right, but a peak of 150 MiB (below). A replay of the sum took 30 s |
| 716 | a holder restarts while the start of a waiting replay is handed over | a drain beside a forecast that leaves the replay no memory; one node is killed during it, and another is emptied after it | the drain took 9 s, and the read was right |
| 717 | the answers of a cone have every field | a small gateway beside large nodes | 155 of 128 MiB: [1062](1062-cones-at-a-small-gateway.md) |
| 718 | a body outlasts its grant | uploads that stop halfway | 187 of 128 MiB: [1060](1060-uploads-that-outlast-their-grants.md) |
| 719 | two divisions of one file | three clients send eight files at once, with two values of `batch_rows` | no row counted twice. A file with only its first batch was then a conflict for another `batch_rows`: see [1121](1121-a-half-sent-file-beside-a-small-node.md) |
| 997 | the stated length is not the size | no length, compression, idle rows | up to 366 of 256 MiB: [1061](1061-batches-of-unknown-size-beside-a-run.md) |

## The peak under 715

**Cause.** A small node was both a holder and the runner of 30 MB of rows, about the most that its claim allows. It joined the parts of those rows before it sorted them,
which is a copy that the claim does not count. As a holder it also copied each response once more.

**Fix.** Neither copy is made (`transfer/rows.rs`, `transfer/serve.rs`).

**Result.** The highest node had 150 and 132 MiB in two runs before, and 124 MiB in one run after. The same rows in small batches also give 124 MiB.

**Test.** The peak depends on the plan, so `the_parts_of_an_area_are_not_copied` and `a_response_of_one_area_is_not_copied` check the rule. Each fails if its copy is made.
`test_a_node_that_is_given_less_memory_serves_a_large_batch_in_pieces` checks the answer. **Cost.** None.
