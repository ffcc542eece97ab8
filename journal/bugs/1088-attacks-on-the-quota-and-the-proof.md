# 1088. Attacks on the fixes 1080 to 1086

Status: current

Area: security and limits

Each was staged on real processes, unless the table says otherwise.

| fix | attack | outcome |
|---|---|---|
| 1080 | a user at her limit; four small nodes join, the three old ones drain, and one new one is killed | held, with 6 and 20 million cells |
| 1080 | a user at her limit runs crowded observations on nodes of 128 MiB | broke it ([1092](1092-old-blocks-passed-a-nodes-memory.md)) |
| 1081 | a machine is killed, under the default limit and under a nearly full pool | broke it ([1089](1089-a-killed-machine-refused-a-run.md)). With the pool, the client's `run` now ends once the machine is back |
| 1081 | a newer simulation frees the room that a run waits for, in the ledger alone | broke it ([1090](1090-a-waiting-run-missed-new-room.md)) |
| 1081 | a folder of 0.2.0, with an ordinary user's endless run under way; then a client of 0.2.0 | held |
| 1082 | the guide's rules in Prometheus 2.42, with `admin:prometheus` and with a token that may not read the forecast | held. The first got `ForecastStalled` for a forecast that was due and never loaded, and nothing while idle. The second got `ForecastUnwatched` from the start. Both got `NoLeader` |
| 1083 | a challenge is repeated, and sent to other routes; its answer is used as a signature and as a token | held. A repeat gets a proof, as the guide says, and all else gets 401 |
| 1083 | the client meets a node of 0.2.0 | it sent no token, but said "send a token". It now also says to upgrade: `test_a_node_that_knows_no_proofs_is_said_to_need_an_upgrade` |
| 1086 | a link to a file that is not the node's | broke it ([1091](1091-a-link-closed-another-file.md)) |

1084 and 1085 were read, and not staged.
