# 3401. The service fed another cluster's simulation

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** A new simulation of the same name and id got every file again, and all analyses were replaced. With another `--name` the service waited for ever. With an old copy of the journal, new iterations replaced past dates.

**Cause.** Ids count from 1 in each cluster, and what was published was never consulted.

**Fix.** The journal has the identity, and the name is compared first. A new cycle is dated after all that is published, and a path that holds another iteration is never replaced.

**Tests.** `test_another_name_is_refused`, `test_another_clusters_simulation_of_the_same_name_and_id_is_refused`, `test_an_old_copy_of_the_journal_gives_no_published_date_to_another_iteration`.
