# 6002. With partial labels on over 12 machines, seats stayed empty

Status: replaced. Labels now count for all machines or for none ([7800](../7800-labels-count-for-all-or-none.md))

Area: voters and members

**Who found it.** The author of [5201](5201-a-join-took-two-seats-away.md), whose fix stopped at twelve machines.

**How it showed.** Of 14 machines, the first four had the labels a, b, c and a. With ten as candidates, six got seats where seven could (P50).

**Cause.** Larger clusters had only the greedy orders, since trying every set costs too much.

**Fix.** One search for any size (`voter_search.rs`). It takes labelled machines first, and then the others by name. Of those that are alike, it tries only the first that fits.
The twelve best-ranked machines get seats wherever a set has them. In 90,000 random cases on 9 and 12 machines it chose the same voters as before.

**Attempt.** Counting machines as alike only if the same labels were near them, and searching once for each candidate, filled as many seats. But it took up to 9 s on 400 machines.

**Cost.** Only with partial labels and under seven seats. The slowest of 1,200 random cases on 400 machines took 34 ms in a test build on busy cores, and 11 ms before.

**Test.** `with_partial_labels_on_many_machines_no_larger_set_could_vote` compares it with every set.
