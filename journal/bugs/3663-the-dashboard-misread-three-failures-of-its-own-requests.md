# 3663. The dashboard misread three failures of its own requests

Status: current

Area: tools for operators

- **Found by.** An outside test of the dashboard.
- **How it showed.** Events came and went, a moment offline ended the link, and a token with an unusual character left no form.
- **Cause.** Each node has its own events, and every failed `fetch` was taken for a server that had gone.
- **Fix.** The page keeps the events that it has seen, goes on while the browser is offline, and refuses such a token itself.
- **Test.** `test_events_stay_when_another_node_answers`, `test_a_link_goes_on_after_its_browser_was_offline`, `test_a_token_that_no_header_can_hold_is_refused`.
