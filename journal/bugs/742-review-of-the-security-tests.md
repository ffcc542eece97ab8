# 742. A review of the changed tests of quotas and monitoring

Status: current

Area: security and limits

| test | change | finding |
|---|---|---|
| `test_no_definition_that_is_accepted_stops_a_node` | disks of 8 GiB, not 2 | As strict: no assertion changed, and more of the largest simulations run. The test was wrong: with 2 GiB, 0.2.0 also has room for three of them but only two tags. Each is charged 0.13% more now |
| the first test of `test_monitoring.py` | replaced by two | Stricter. It keeps the 403, and a non-reader must see no other series |
| `test_the_forecasts_batches_pass_its_owners_limits` | replaced by two | They cover uploads and decoders too, but the forecast was no longer made while its owner's limit was 0. That is restored |
| `test_runs_retention_tags_and_batches_count_against_the_disk` | counts pages and source lines | As strict. The module's charge is read from the node, and then checked to within its length prefixes |
| `test_stored_metadata_is_charged_while_it_is_parsed` | none | It could pass on 0.2.0, since the peak depends on how requests overlap. It now also requires the charge to show in `http_answer_bytes` |

Three other checks, on real nodes:

- The [alerts](../../docs/monitoring.md#metrics) ran in Prometheus 2.42, with a `read` token and a scrape every 5 s. `ForecastStalled` fired within 110 s of a step that never ended,
  and cleared when the run was cancelled. `NoLeader` fired within 50 s of the loss of two nodes of three.
- With stderr on a full device, a `read` token's refused changes filled the [log's queue](735-what-the-log-still-missed.md), and that node then refused ordinary users' changes.
  It still served batches and reads, ran an administrator's forecast, revoked the token, and stopped on SIGINT.
- What remains of [739](739-room-for-a-runs-records.md) is a known issue now. A user with a full quota of 195 kB passed it by 6% before the run was cancelled.
  No fix was tried. Records would have to be reserved ahead of each commit, and a user at the limit could then not run to free batches.
