# 3747. Over HTTP, a row whose `kind` is no kind of the model is acknowledged and applied

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, after a slip such as counting kinds from 1
- **Promise:** P24 and P126
- **What a user sees:** A model has the kinds radar (reach 0) and sonde (reach 1). Bare HTTP refuses their names, so the user sends numbers. A row with `kind` 2 gets 200, and is applied with a reach that neither kind has. The Python client refuses such kinds. With the stock `letkf`, the acknowledged row fails the simulation (seen once, not in the script).
- **Cause:** Only `client/kinds.py` (`_numbers`) checks kinds. The node's `Target` (`crates/http/src/batch/mod.rs`) does not know how many there are.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it sends the kind 1.
- **Fix:** The node checks each row's kind, as it does its position.
- **Test:** `test_a_node_refuses_a_number_that_is_no_kind`.
