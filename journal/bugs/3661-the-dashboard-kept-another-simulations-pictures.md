# 3661. The dashboard kept another simulation's pictures

Status: current

Area: tools for operators

- **Found by.** An outside test of the dashboard.
- **How it showed.** They stayed under a new name, and in the title and a saved page after the right to read had ended. A dead link showed another simulation.
- **Cause.** Cards were hidden or overwritten, and never emptied.
- **Fix.** One function empties them whenever the simulation changes or the token is refused. A dead link says so.
- **Test.** `test_nothing_stays_of_a_simulation_that_may_no_longer_be_read`.
