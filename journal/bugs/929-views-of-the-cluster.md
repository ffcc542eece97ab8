# 929. Requests for the status held memory that nothing counted

Status: current

Area: security and limits

**How it showed.** In an attack on [736](736-responses-that-nothing-counted.md), one token sent 256 requests for `/v1/status` to a cluster with 200 small simulations.
That node grew by 173 MiB and another by 92 MiB. The amount grows with the number of simulations of all users.

**Cause.** Each request fetched the coordinator's view of all simulations, and then waited for its turn to build the response.

**Fix.** A request for the status or a block map takes a permit first. A user has four at a node, and all have 32.

**Test.** `test_a_users_requests_for_the_status_hold_few_views_of_the_cluster`.

**Cost.** While no leader answers, a user gets four statuses in 3 s from each node.

**What held.** Unread pages of history with the most statistics and the longest names stayed within their permits.
