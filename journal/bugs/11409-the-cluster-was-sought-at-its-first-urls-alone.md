# 11409. The cluster was sought at its first URLs alone

Status: current

Area: the cycling service

**How it showed.** An outside test that set up a new lab from the manual found it. Once the nodes of its URLs were drained, the service waited for good after the next outage. Every command with a cluster folder failed once the folder's two machines were down.

**Cause.** Each new connection began with the given URLs, and forgot the members that the last had known.

**Fix.** The service keeps the members in `.stratus/nodes.json`, for as long as it is given the same addresses. A folder's client reads `members/list.json`. Only voters write that, so other nodes now write `members/voters.json`. These URLs are tried after the given ones, and dropped once the cluster has listed its own.

**Test.** `service/test_finding.py`.
