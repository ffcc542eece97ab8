# 4766. With two of five machines down, a drain exits with 0 and leaves a cluster that takes no batch

Status: current

Area: voters and members

**Who found it.** An outside check of a fix.

**Harm:** crash or hang (every batch, the forecast's too, gets 503 until an operator acts). **A regression of 4203, which names it as a cost**: on 6e6e6bac the node waits, and batches go on.
**Promise:** none outright: P51 asks for this end, and P26 for the refusal. The row in guarantees.md does not warn of it.

**How it showed.** Five machines, two killed, and SIGTERM to a third. It exits with 0 after 3 s, and batches are refused (2 of 2). The same with two drains at once beside two down machines of six. Runs go on.

**Cause.** crates/ledger/src/members/departure.rs:52 (`copies_to_leave`) lets it leave with two copies, but a new batch in the remaining cluster of four still needs three.

**Tests and documents.** `a_drain_that_waits_for_a_third_machine_ends_when_one_returns` no longer has five machines, and the test that now has them sends no batch after the drain.
guarantees.md changed "only two running of four or more" to "five or more". Both are less strict about what a drain leaves behind.

**Fix, in part.** The node stays for 30 s, and takes batches. If a machine returns or is removed meanwhile, none is refused. Otherwise it leaves with status 0, as before.

**The rest is forced.** P51 has the process end, with 0 or with 3. Two machines of four or five then run, and P23 forbids them to acknowledge a batch. The expected failure asked for just that, so it was a wrong test.

| other outcome | why not |
|---|---|
| wait without limit, as 6e6e6bac did | That is K24, and breaks P51 |
| stop with status 3 after 90 s, as on six machines | Batches stop just the same. The node also takes the third running vote of four with it, so commits and `stratus remove` stop too |
| leave after 90 s | Whoever sends SIGTERM may not wait that long, and a kill has the same effect as status 3 |
| remove a machine that is down | Only the operator knows that it will not return |

**Test.** `voters.rs::the_third_running_machine_of_five_takes_batches_while_its_drain_waits_for_another`. guarantees.md says "four or more" again.

**Cost.** Such a drain takes 30 s, where it took 3 s.
