# 1261. Several windows at once took a small node past its memory

Status: superseded by [1780](../1780-turns-for-work-that-does-not-fit.md)

Area: memory

**How it showed.** In an attack on [1145](1145-a-read-held-its-window-twice.md), an administrator read with eight threads beside a large run, on two nodes of 128 MiB.
Windows of 16 MiB took a node to 132 MiB, and windows of 8 MiB to between 124 and 131. Every answer was right.

**Cause.** Only a single large window waited for the runs. Smaller ones could hold a quarter of the memory together, and one of up to a sixteenth was still held twice.

**Fix.** While the runs leave no room for all that answers may hold (`crates/http/src/routes/commits.rs`):

- an administrator's windows share one ordinary user's limit, an eighth of the memory. Other users delay them no more than before;
- every stored window of more than one piece is read in pieces.

Six runs with windows of 2 to 16 MiB then reached 113 to 125 MiB.

**Test.** `test_windows_that_together_outgrow_the_headroom_take_turns_beside_a_run` fails without the first rule. The second has no test of its own.

**Cost.** Beside such a run, eight threads read about 40% fewer windows of 8 MiB in the same time. It was measured on busy cores.

**What is left.** Several users together can still hold a quarter, and reached 141 MiB. That is a known issue, `several_readers_beside_a_large_run_pass_a_nodes_memory.py`.
An attempt counted each window twice, for everybody. It still reached 141 MiB without the second rule, and was dropped for another reason too:
the headroom covers only one user's limit, so a user who is slow to take an answer would stop every other reader. A fix must give each user less, which refuses windows that are taken now.
