# 17. Failing over within 3 s on disks that take 300 ms to flush

Status: current

## The problem

Commits must resume within 3 s of losing the leader. Yet voters share their disks with the state being
flushed, and their cores with the arithmetic, so a short timeout would hold needless elections. Plain
Raft also flushes five times in a row before a new leader commits: the candidate's vote, the voters'
votes, each side's record of who won, and the first entry.

## What was done

Silence is timed on a stopwatch that credits at most 200 ms for any one gap, so a process does not
blame the leader for its own stall. A voter stands after 1.2 s, plus 100 ms for each voter ahead of it
in line, and first canvasses without changing any term. The record of who won promises nothing, so
nobody waits for it.

The rest came from the simulation's tail. Times are simulated, from the fault to the next commit, with
three and five voters whose flushes take from 0 to 300 ms:
`STRATUS_SEEDS=1000 cargo test -p stratus-consensus --test simulation commits_resume -- --show-output`.

| worst case, s | tries | killed | paused | handed over |
|---|---|---|---|---|
| first version | 20 | 2.20 | 2.41 | 3.92 |
| a rival waits 1.2 s after a canvass, not 0.6; a dead leader's last messages are ignored | 20 | 1.29 | 2.38 | 1.79 |
| the same | 500 | 2.68 | 3.95 | 1.80 |
| a candidate flushes while the voters do; of two that canvass at once, one yields | 500 | 1.44 | 3.52 | 1.64 |
| a voter in the middle of a ballot asks a second candidate to wait | 1,000 | 1.60 | 2.83 | 1.73 |

Twenty tries hid a tail of nearly 4 s. The last slow case was traced: a voter with a longer log stood
220 ms after a candidate that was about to win, spoiled its term, and lost its own.

With flushes of up to 5 ms the worst of 1,000 are 0.42, 1.63 and 0.72 s. Flushes much slower than
300 ms will break the 3 s, since the pause alone takes 1.2 s to notice.
