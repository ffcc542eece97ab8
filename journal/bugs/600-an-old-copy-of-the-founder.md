# 600. An old copy of the founder stays out of the real cluster

Status: current

Area: voters and members

## The problem

A copy made while the founder was the only voter needs nobody's vote. If it heard nobody for 5 s it led, in a term above the real
cluster's. It then retired or recruited the real voters, which erased their logs, and their nodes joined its empty ledger. The copy's
epochs included the real cluster's latest, so nothing kept them apart.

## The fix

- An epoch begins in the entry that first lists two ready voters. No work is accepted before it.
- A founder that is still alone begins no epoch when it restarts. So any epoch that it does not know proves that it is an old copy.
  It then drops every message, sets its log aside, and stops. Its next start is that of an empty folder.
- If it has been given a new second voter meanwhile, it has begun another epoch, and the two clusters ignore each other.
- A voter refuses a new identity from a leader whose commit position is below its own, and keeps a longer log aside.

| option | why not |
|---|---|
| a restarted sole voter waits until it hears another node | a cluster of one node could not restart |
| only begin the epoch | the data is safe, but the copy answers from its empty ledger for ever |
| catch up without a restart | the node has already followed the forked ledger |

## Tests

`test_a_copy_from_when_the_founder_was_alone_erases_nothing_and_is_refilled`, and `a_founder_that_leads_from_an_old_copy_erases_no_log`
for the last rule alone. Each seed of the consensus simulation ends with a copy from while the cluster formed.

## The cost

The founder needs one more start. Until it hears another node, it answers as an empty cluster that refuses work.
