# 9001. Fifty machines, after the changes of 9100 to 9700

**The question, which only many machines can answer.** Twelve machines seldom have a starved host or a stalled disk, and fifty always do.
With relief in the open iterations, three states, a cheaper ingest and the checks of cells, where does a full cycle's time go?
