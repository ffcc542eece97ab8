# 3738. `history` or `statistics` with a time waits for the timeout, and blames the cluster

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use
- **Promise:** P67 and P102
- **What a user sees:** `sim.statistics(start=pd.Timestamp(...))` hangs for 60 s, and raises "The cluster gave no answer ... may have taken effect". Every node is marked to be avoided meanwhile.
- **Cause:** `client/history.py:26` puts `start` into the URL unchecked. `InvalidURL` is an `HTTPException`, which `client/transport.py` (`_run`) retries as a fault of the node.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it gives the iteration's number.
- **Fix:** Both bounds are checked before any request.
- **Test:** `test_a_history_from_a_time_is_refused_at_once`.
