# 3319. An id named two simulations

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** A deleted smoke test's handle fed and deleted a restored forecast. After a return to a backup, an undeleted simulation and a new one shared an id.
- **Cause.** Ids are counted in each cluster and history, and a restore keeps them.
- **Fix.** A simulation records the epoch in which it was made. Handles send that with the id. A restored id, and those of a history that is taken over, are never given out again. If one has been already, the undeleted simulation gets a new id.
- **Test.** `test_a_restored_simulation_has_its_origin_and_its_stop_but_no_other_handles` and `test_simulations_of_an_abandoned_history_come_back_with_ids_of_their_own`.
- **Cost.** A plain HTTP client that sends only the id is not protected.
