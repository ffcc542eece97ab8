# 3737. After a rescue that was begun again, the old voters are not stopped, and go on as a second cluster

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** wrong answer, and lost data (what they acknowledge is lost when they are emptied).
- **Promise:** P119 ("a node that missed the rescue stops serving at its first message with a rescued node"), P118; so P2 and P21. Beyond K6, which covers only old voters that reach *no* rescued node.
- **Takes:** a rescue whose founder restarts before a second node has joined, so that the operator begins again at step 3, as operations.md orders. Then the machines that were thought lost come back.
- **What a user sees:** the old voters exchange messages with the rescued node, only log "belongs to another cluster", and answer 200 on `/v1/health`. They acknowledge a batch and commit iteration 10 with another digest than the rescued cluster's. They are in the cluster folder's list, with the same certificates and token. `stratus rescue` cannot take them in either: "These nodes belong to several clusters". With one rescue (`--control`) they stop at once.
- **Cause:** a node remembers one former cluster. `crates/node/src/cluster_identity.rs:149-151` (`replace_id`) deletes the earlier `rescued-from-*`, and `Header.former` (line 52, checked at 187) has one id. After the second attempt it names the id of the first attempt, which nobody else ever had. `python/stratus/cli/rescue.py:104-107` follows only one step too.
- **Also, from reading:** a replacement that joins with an empty folder has no former id (`bind`, line 161), so it supersedes nobody, and the guard is gone once the survivors have been drained. A rescue that is interrupted twice before the others have moved should end in "several clusters".
- **Showed:** 2 of 2; the control passed. The script takes about 100 s.
- **Fix:** A folder keeps every id that its cluster has had, each message names them all, and the nodes of one cluster learn them from each other. The command follows all of them.
- **Test:** `test_a_replacement_stops_the_voters_from_before_two_rescues`
- **Cost:** Up to 10 bytes in each message for each rescue. An id that an earlier release has already deleted stays unknown.
