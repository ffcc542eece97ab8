# 4722. The client of 1fa55793 is still served after the upgrade, and counts again a table that the new client has sent

Status: current

Area: the client

**Who found it.** An outside test of the operator's tools.

- **Harm:** wrong answer
- **Promise:** P175, P17, P90. http.md, Versions: "An older client makes other ids for the same batches, and could count rows twice, so [it] gets 409."
- **How it showed:** Upgrade a cluster. The new client calls `observe("gauges.csv")` with no id; the file has a station number that the model does not name.
  A user whose environment was not upgraded sends the same file. No error: two batches, and the cell is 40 and not 30. The control (new client twice) counts once.
  The changelog says to upgrade the clients, but the guard that exists for a forgotten one does not fire.
- **Cause:** Fix 3708 changed default ids (client/sending.py:160; by the code also 3004 and 3509), but both releases state `Stratus-Client: 3`
  (client/connections.py:27; crates/http/src/client_version.rs:12, `MIN_VERSION`).
- **Also:** the reverse slip (new client, nodes not yet upgraded, as in `stratus export` of step 2 after installing) ends in a bare `KeyError: 'identity'` (client/simulation.py:65; P67).
  Both releases call themselves 0.2.0, so `stratus status` and `build_info` cannot show who is not upgraded.

**Fix.** The client states version 4. Version 3 is refused where its ids differ: for a table with no id. A client that meets nodes of 1fa55793 says so. The release's number is set when it is released.

**Test.** `test_version_3_cannot_count_a_table_again_under_its_own_default_id`.
