# 4766. With two of five machines down, a drain exits with 0 and leaves a cluster that takes no batch

Status: open

**Who found it.** An outside check of a fix.

**Harm:** crash or hang (every batch, the forecast's too, gets 503 until an operator acts). **A regression of 4203, which names it as a cost**: on 6e6e6bac the node waits, and batches go on.
**Promise:** none outright: P51 asks for this end, and P26 for the refusal. The row in guarantees.md does not warn of it.

**How it showed.** Five machines, two killed, and SIGTERM to a third. It exits with 0 after 3 s, and batches are refused (2 of 2). The same with two drains at once beside two down machines of six. Runs go on.

**Cause.** crates/ledger/src/members/departure.rs:52 (`copies_to_leave`) lets it leave with two copies, but a new batch in the remaining cluster of four still needs three.

**Tests and documents.** `a_drain_that_waits_for_a_third_machine_ends_when_one_returns` no longer has five machines, and the test that now has them sends no batch after the drain.
guarantees.md changed "only two running of four or more" to "five or more". Both are less strict about what a drain leaves behind.
