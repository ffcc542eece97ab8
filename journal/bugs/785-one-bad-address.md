# 785. One bad address failed every client

Status: current

Area: the client

## How it showed

With one expired certificate among five, another cluster on a machine that had left, or certificates for host names,
calls raised `AccessError`.

## The cause

The first untrusted certificate or 401 ended a call, and calls rotate over all known addresses.

## The fix

Such an address is passed over like a dead one. A call raises `AccessError` when two nodes of the client's own cluster
refuse the token, or when every address has been tried, most refused and none answered otherwise. A folder's addresses
that the cluster does not list are tried last. The operations guide now explains `--http-host`.

## The test

`test_an_address_whose_certificate_is_not_trusted_fails_no_call` and
`test_another_cluster_at_an_old_address_fails_no_call`.

## What it cost

A wrong token takes a quarter of a second for each address to report. If most addresses are dead, it is reported only in
the `UnavailableError` at the timeout.
