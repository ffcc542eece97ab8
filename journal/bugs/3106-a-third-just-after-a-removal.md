# 3106. A removal put all the copies of a batch in one third

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** Seed 1799439576860495 showed it first. Removing a dead machine made three holders a consecutive third, which was destroyed before a copy had moved (P108).

**Cause.** Places changed at once, and copies followed.

**Fix.** Copies and votes move while the machine is down or draining, and its removal or departure waits for them ([3100](../3100-who-counts-and-what-a-rack-is.md)).

**Tests.** `departures.rs::a_machine_goes_only_when_no_third_of_the_rest_has_all_copies` and `most_of_an_unlabelled_cluster_can_drain_at_once`.

**Cost.** Without labels, a machine that is down makes some values on either side of it move too. A removal can answer 503 until they have.
