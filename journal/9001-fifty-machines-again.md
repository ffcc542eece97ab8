# 9001. Fifty machines, after the changes of 9100 to 9700

**The question, which only many machines can answer.** Twelve machines seldom have a starved host or a stalled disk, and fifty always do.
With relief in the open iterations, three states, a cheaper ingest and the checks of cells, where does a full cycle's time go?

## Two hundred machines

**The question, which only that many can answer.** Twelve machines with two shares each took under 8 s ([9403](9403-two-shares-a-machine-and-sixteen.md)). Do one leader and the tail of 200 keep a full cycle within 10 s?
