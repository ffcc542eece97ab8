# 3754. A rescue that is interrupted twice cannot be begun again

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** crash or hang (no leader, and the tool refuses). Rare.
- **Promise:** P118 ("an interrupted rescue can be begun again").
- **Takes:** twice in a row, the command is killed after the founder has obeyed, and the founder restarts after it has changed its folder, before another node has moved.
- **What a user sees:** `stratus rescue` says "These nodes belong to several clusters. Stop all but one cluster." Following that advice gives up either the founder's disk or those of all other survivors.
- **Cause:** the same as in ops-second-rescue-forgets-the-first-cluster. The founder has id 2 and former id 1 (`crates/node/src/cluster_identity.rs:149-151`), and the others still have id 0, so `python/stratus/cli/rescue.py:104-107` finds no link.
- **Showed:** 2 of 2; the control, with one interruption, passed.
- **Fix:** A folder keeps every id that its cluster has had, each message names them all, and the nodes of one cluster learn them from each other. The command follows all of them.
- **Test:** `test_a_replacement_stops_the_voters_from_before_two_rescues`
- **Cost:** Up to 10 bytes in each message for each rescue. An id that an earlier release has already deleted stays unknown.
