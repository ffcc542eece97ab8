# 12402. A cycle's first plan was blind

Status: current

Area: checks and costs

**Who found it.** A forecast day at full size on 400 machines of one core.

**How it showed.** Each cycle's first plan gave one node 614 MB of rows. A second plan replaced it, and the rows were fetched again.

**Cause.** A busy leader got few samples of the batches in time, and planned as if the other batches were empty.

**Fix.** The samples that arrive stand for all the rows. A plan to prefetch under waits until a quarter of the rows are sampled ([journal 12401](../12401-the-planner-fed-on-its-own-mistakes.md)).

**Test.** `the_samples_that_arrive_stand_for_all_the_rows`. The wait has no test: a scenario that lost only large messages to the leader also held up its other messages.
