# 641. A request ends when its node changes address

Status: current

Area: leaders and links

**How it showed.** Two nodes of three exchanged addresses, and a run stood still for about 30 s after both were back.

**Cause.** The first to rejoin asked for the other's block at the other's old address. A different member now listened there, and held the
request until its long poll ended, because the ledger said that the block was coming. The request's source was still the right one, so
nothing cancelled it.

**Fix.** A request to a member fails as soon as the ledger shows that member at another address. Its caller then asks again.

**Test.** `a_request_does_not_wait_at_an_address_that_its_node_has_left`, which fails with
`tests/planted/request-waits-at-an-old-address.patch`. One exchange stalled on 11 seeds of 60.

**Cost.** One more listener for each open request.
