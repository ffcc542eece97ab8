# 963. A proxy hid the client of 0.2.0, or made the present one look old

Status: replaced by 1431

Area: the client

## How it showed

With a `User-Agent` added to its requests, the client of 0.2.0 counted again a table and a part of a file that this release had sent.
A script of 1,932 rows counted 3,251, which breaks P17. With the header removed, the present client was refused the second batch of every file.

## The cause

That one header told the clients apart ([833](833-the-old-client-counted-rows-again.md)), and proxies change it.

## The fix

The present client gives each batch a `Content-Type`. A request with none, to a simulation named as `~id`, is from the old client if it has no
`User-Agent`, or has the `Accept-Encoding: identity` that the old client always sends. curl, requests, httpx, browsers and Go send another or none.

## The test

The two tests `test_a_proxy_that_...` in `test_batch_ids.py`.

## What it cost

A program on `http.client` or urllib3 that sets no `Content-Type` now gets the check too. It is refused only if its id has the form of
the old client's, and the simulation may have those rows. The error says to add the header.

A proxy can still rewrite a request until it is, byte for byte, that of another program which chose this id for new rows. A node must
give both one answer, and an id of a user's own must be accepted. So no rule in a node can cover that proxy. It sends a new id, and that is a new batch.
