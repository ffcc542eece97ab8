# 1203. Two nodes that could not write a log took turns at one seat

Status: current

Area: voters and members

**How it showed.** An attack on [1005](1005-a-restart-renewed-the-wait-for-a-voter.md), on seven real nodes. A voter and one of two free machines could not write a log, and both were restarted every 3 s.
After a minute there were still four ready voters, and the sound machine had not been chosen. This broke P50.

**Cause.** A restart ended the state of having been passed over. When one of the two was passed over, the other was the first choice again.

**Fix** (`coordinator/voters.rs`). That state lasts through a restart, until the node is ready or ten minutes have passed. It only makes the node the last choice, so a mended node still gets a seat that no other can take.

**Test.** `two_restarting_nodes_that_cannot_write_a_log_leave_the_seat_to_a_third` fails for two seeds of six without the fix. In the others, the order of the nodes' ids favours the sound one.

**Cost.** For up to ten minutes, a mended node comes after the others that were passed over before it, and after those that have not been tried.
