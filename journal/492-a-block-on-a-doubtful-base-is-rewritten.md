# 492. A block on a doubtful base is rewritten before it is claimed

Status: replaced by 976

## The problem

[461](461-a-block-of-an-existing-checkpoint-is-stored-whole.md) left one sequence. A replay stops at a wrong iteration 1, and a node that has
a right 2 as a difference from it goes down. A second replay creates the checkpoint of 2. The node returns, and that checkpoint's digest verifies its block.
The scenario `a_node_that_was_down_across_two_replays` stages this, and in six seeds of six the node was listed for a block on a wrong base.

## Options

| option | why not |
|---|---|
| a digest does not verify such a block | if a kept record needs the block as its base, repair can neither claim it nor replace it |
| release the block | it is right, and may be the last copy |
| rewrite it while the node joins | built first. In 2 seeds of 30 the next iteration was still open, and its record needed the old coding |
| **do not claim it, and rewrite it once it ends its chain** | chosen |

A record is *doubtful* if it is a recomputed difference, and this disk's receipt was in no commit of it or of a later record of its chain. A replay
commits in order, so such a receipt shows that the bases were compared. Garbage collection rewrites a doubtful record as a whole block,
with the code that compacts a full disk, and that releases its bases. No format changes.

A replay that begins before the rewrite ends can still reuse the wrong base. It then stops once more, which is safe.
