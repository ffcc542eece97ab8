# 3748. `set_aside` silently drops the confirmed shares of an assignment

Status: current

Area: forks and failed models

- **Who found it:** An outside test of the clients.
- **Class:** lost data, in plain use
- **Promise:** P80, P93 and P94
- **What a user sees:** Client 0 sends its share of an assignment for iteration 20. A bad batch fails the simulation, and is set aside. Client 1 sends the other share. Both calls return `None` with no error, and iteration 20 runs on the old field.
- **Cause:** The successor that `crates/ledger/src/simulations/set_aside.rs` makes is a fork, and gets no `drafts`.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it sends both shares after `set_aside`.
- **Fix:** [One simulation keeps one record](../3200-set-aside-keeps-the-simulation.md).
- **Test:** `tests/cluster/test_set_aside.py`.
