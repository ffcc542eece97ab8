# 118. Machines that are down still count towards the cluster's size

Status: current

**Problem.** A batch needs three copies, or two "in a cluster of at most three". The size counted only machines
that were not down. Three of five were switched off, 16 s apart: each was given up before the next, the cluster
became one of two, and batches were acknowledged on two disks with `lacking_copies` at 0.

The simulator missed it for two reasons. Its outages lasted at most 20 s, and mostly far less, so few ended with
a machine down. And its checker had copied the same definition of size from the code.

**Decision.** A machine counts until it is drained or removed (`Member::is_enrolled`). The voters use the same
rule. The alternative, forgetting a machine after a long time, only makes the same loss take longer. A cluster that
has really shrunk needs one `stratus remove` for each machine, and the refusal says so.

**What it costs.** With two machines left of four or more, batches are refused, no anchor expires, and a drain waits.
Commits go on. Two of the first 200 seeds failed on that waiting drain. The wait is right, since leaving would take
a third copy away, so the simulator's operator now removes destroyed machines before it waits for drains.

The simulator has a new fault, `Exodus`: up to three machines lose power one after another, 12 to 20 s apart,
and stay away.
