# 4000. Requests borrow the memory of runs

Status: current

**Problem.** The leader admits runs as if the pools were empty, and an idle node gives half of its `--memory` to uploads and answers. A run that started beside slow clients took a node of 128 MiB to 161.

| option | |
|---|---|
| keep the shares of requests out of what runs get | Runs would lose two thirds of the pool, for a case that is rare. Not built |
| the leader subtracts what the nodes report | A report is late, so a window can be granted between it and the run's start. The node also has to know that a run waits, or new readers keep it out for ever. Not built |
| the run waits at the node | Chosen. [Journal 300](300-one-memory-pool.md) rejected that between runs, which can deadlock. A request needs no run, so a wait for requests cannot |

**The rule.** A request within its kind's sixteenth of the memory is covered by the headroom. Any other takes a *loan*, if it fits beside the runs (`protocol/src/loans.rs`, `http/src/room.rs`).
The worker claims an iteration's memory from its own tasks, before it starts them. If the claim does not fit beside the requests and some have loans, the tasks wait, and no new loan is made.

- Diagnostics and series may need a replay, so their answers have no loan until they are computed.
- A client decides how long a loan lasts. So the node closes the borrowers' connections after 60 s, or after 5 s for a forecast.
- A run that has yielded now waits for the answers that took its place. That was the flaw in giving readers a turn ([1780](1780-turns-for-work-that-does-not-fit.md)), so they have one again.

| on nodes of 128 MiB | before | after |
|---|---|---|
| a run starts beside two slow readers | 131 MiB | 109 MiB |
| an endless run, and a window of 32 MiB | 429 after 120 s | it is read after 5 s, at 111 MiB |

**What failed.** At first any window that had waited for 5 s asked for a turn. Eighteen busy readers could so stop a run although each was being served. Now a window asks only if its queue has not moved.

**The audit (K43, K63).** `--scenario memory --duration-s 80` kept every promise in seven runs of seven, with its limits unchanged, on builds from loans to [4013](bugs/4013-a-response-counted-only-its-last-part.md). The README allows no excess.

| seed | peaks, of 128 MiB |
|---|---|
| 924720 | 120, 113, 115, 111 |
| 310577, 884102, 551903 | 122, 114, 113 |
