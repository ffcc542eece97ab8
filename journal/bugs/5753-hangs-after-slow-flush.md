# 5753. A founder whose first election times out says that it has restarted, and a new cluster never starts

Status: current

Area: leaders and links

**Who found it.** An outside check of a fix.
Harm: crash or hang. It can fail any test that starts a LocalCluster on a starved machine: it failed seed 5 of the archive's random test once.
How it showed: the founder's sixth flush takes 7 s. It starts a second election, and leads in term 2. Its health is then 503 for good ("it has restarted as the only voter"), and LocalCluster waits for it before it starts the others.
Cause (by reading): `has_gone_on_alone` takes any later term of a sole voter for a restart.

**Fix.** The process that made the first log knows that it is no copy, in whatever term it leads.

**Test.** `copies.rs::a_founder_in_a_later_term_is_not_taken_for_a_copy_until_it_restarts`.
