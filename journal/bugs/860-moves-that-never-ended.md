# 860. Moves of copies that never ended

Status: current

Area: copies and disks

We staged sequences against [686](686-copies-beyond-the-third-are-given-up.md) and [689](689-copies-move-from-full-disks.md). Two made copies move for as long as one disk was full or failing. Neither lost a copy.

| how it showed | cause | fix | test |
|---|---|---|---|
| an idle cluster wrote the same blocks every half minute | the fullest holder kept its copy, because the newest commit was coded against it. After 20 s another holder gave its own up, and the same move was planned again | a copy moves only from a holder that is free to give it up: one that has no later commit in the same chain, of a state that is no longer being loaded | `a_block_that_its_fullest_holder_needs_for_a_chain_does_not_move_for_ever` |
| a new machine wrote 84 MB a minute, and never finished a file of 9 MiB | the file took more than one round of 5 s. Its first pages had three other holders, so they were given up as surplus | a node keeps the pages of a file that it is taking over | `a_file_moves_even_if_that_takes_several_rounds_of_repair` |

**Cost.** Planning a move looks at the later commits of each block's chain. The base of a chain stays on its two holders until that chain is released.

## Why giving up a copy loses nothing

`two_disks_can_be_lost_at_any_moment_while_copies_move` cuts the power of the leader or of the new machine during moves, and then empties one disk and puts back an old copy of another.
It passed on 60 seeds. The sequences below were followed through the code.

| sequence | why it is safe |
|---|---|
| two holders give up at once, or a command arrives twice, late, or under a new leader | the ledger counts the other holders when it applies each command |
| a claim arrives after the release | it is older than `claims_from`, and the node releases only if it has made no later one |
| a replay's commit lists the node again | a block of an open iteration is not released |
| another holder drains, is silent, or is on the same machine as a third | it is not counted |
| another holder has a damaged, withdrawn, old or empty disk that the ledger has yet to learn of | three are listed, as before any move. That disk is one of the two losses that they survive |
