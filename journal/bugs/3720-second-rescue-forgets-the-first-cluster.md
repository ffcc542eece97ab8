# 3720. After a rescue that was begun again, the old voters are never stopped

Status: current

Area: tools for operators

- **Who found it:** An outside test of the core.
- **Class:** wrong answer, lost data (two histories; a rescue whose sole survivor restarts)
- **Promise:** P119, P48, P2; beyond K6, since the old voters do reach the rescued node
- **What a user sees:** The only survivor restarts before a second node has joined, and the operator begins again, as the guide says. The old voters come back and exchange messages with it. All three health checks say 200, the old voters acknowledge batches, and commit 1 has two digests. `stratus rescue` cannot add them: 'These nodes belong to several clusters'. From reading, any two rescues in a row do this to a node that missed the first.
- **Cause** (1fa55793): `crates/node/src/cluster_identity.rs:149` deletes the earlier `rescued-from-` id, and the header has only one (`:187`). `_choose` in `python/stratus/cli/rescue.py` also follows only one step.
- **Showed:** 2 of 2; the control passes
- **Fix:** A folder keeps every id that its cluster has had, each message names them all, and the nodes of one cluster learn them from each other. The command follows all of them.
- **Test:** `test_a_replacement_stops_the_voters_from_before_two_rescues`
- **Cost:** Up to 10 bytes in each message for each rescue. An id that an earlier release has already deleted stays unknown.
