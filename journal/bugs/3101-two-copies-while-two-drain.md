# 3101. Five machines confirmed a batch on two while two drained

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** Two of five machines drained, and a third stalled. Batches were acknowledged with two copies, and two destroyed disks lost them (P23, P44).

**Cause.** A machine stopped counting towards the cluster's size when its drain began.

**Fix.** It counts until the entry that takes it out, and leaves only if the data then has the copies that the rest promise ([3100](../3100-who-counts-and-what-a-rack-is.md)).

**Tests.** `departures.rs::batches_keep_three_copies_until_the_fourth_machine_has_left`. The simulator's check of every entry had the same mistake, and now counts draining machines.

**Cost.** If only two machines stay, one of those that drain takes third copies first.
