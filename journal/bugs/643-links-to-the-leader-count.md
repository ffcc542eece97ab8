# 643. A silent call to the leader counts as a failed link

Status: current

Area: leaders and links

**How it showed.** In a random run, the leader lost its large outgoing packets while no run was active. Nodes could not receive entries, and a
read was not answered in 180 s. Every node stayed up.

**Cause.** Each large response jammed a connection for some seconds, and reports passed in between. Their delays raised the timeout, so nobody
was silent. Only requests for data recorded failed links, and no node knew of any work that needed data.

**Fix.** A call to the leader that falls silent is recorded like any other. The link is probed and reported, the leader is the end that those
links have in common, and it hands over.

**Test.** `a_leader_whose_entries_are_too_large_to_arrive_is_replaced_although_it_hears_reports`, which fails with
`tests/planted/link-to-the-leader-is-not-reported.patch`.

**Cost.** The probes of that link, until it works or the old leader is marked silent.
