# 614. A founder that may be an old copy says nothing about simulations

Status: current

Area: voters and members

## The problem

A copy from when the founder was alone leads until it hears another node ([600](600-an-old-copy-of-the-founder.md)). Meanwhile it told clients that their
simulations did not exist, and confirmed new tokens, which were then discarded with its log.

## The fix

A node that has elected itself again as the only voter answers 503 to every change, and to every read that needs a current ledger.
Its status and health check still answer, so that other nodes can be started. Such a cluster can have no simulation, so no work is refused.

## Tests

`test_a_copy_from_when_the_founder_was_alone_erases_nothing_and_is_refilled` asks the copy for a simulation.

## The cost

A cluster of one node that has restarted lists no simulations, and makes no tokens, until it has a second machine.
