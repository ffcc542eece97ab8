# 639. A parcel's rows come in several responses

Status: current

Area: leaders and links

**How it showed.** One batch of 231 MiB lay in the middle of a small grid, with a reach of 2. Its holder logged "a response is too large for
a link", a sound node was marked as cut off, and the node without a copy got no rows.

**Cause.** A node asked for the rows of all its blocks at once, and a row is repeated for each block that it reaches. Requests were
divided only by parcel.

**Fix.** The holder takes no further block once the response has 1/64 of its memory, or 64 MiB. The requester asks for the rest.

**Test.** `a_response_does_not_repeat_a_large_parcel_for_each_block_that_its_rows_reach`, which fails with
`tests/planted/rows-in-one-response.patch`. The case of 231 MiB was not repeated on real processes.

**Cost.** One more round trip for each such part. The rows of a single block still travel in one response.
