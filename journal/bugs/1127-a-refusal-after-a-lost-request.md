# 1127. A batch was refused while a lost request could still record it

Status: current, and extended by [1134](1134-a-recorded-batch-and-a-revoked-token.md)

Area: the client

## How it showed

We attacked [1122](1122-a-refusal-beside-another-attempt.md) on real nodes. In each case the client refused a batch that was then recorded, which breaks P18.

- A kept connection broke after the request was sent. The client sent it again on a new one, and raised that copy's 507. The quota was raised, and the first copy arrived.
- A call timed out. The user sent the batch again, as the error advises, and got 507 or 413. The first call's request then arrived.

## The cause

An attempt forgot its first copy, and a call knew nothing of the calls before it.

## The fix

A copy that was sent whole and got no answer puts the call in doubt. An idle connection that the other end has closed is dropped before it is used, so it causes no doubt.
A client remembers each batch whose call ended in doubt, until it is acknowledged. Meanwhile a lack of room for it is an `UnavailableError`.
That error says how to divide the batch safely: the first part takes the batch's id, so that only one of the two can be recorded.

## The test

`test_a_batch_is_not_refused_for_room_after_a_kept_connection_broke`, `test_a_batch_is_not_refused_for_room_after_a_call_for_it_was_given_up` and
`test_a_small_node_acknowledges_a_batch_in_doubt_once_it_is_recorded` fail without the fix.
`test_a_connection_that_was_closed_while_idle_puts_no_refusal_in_doubt` fails if closed connections are used.

## What it cost

That client never raises `CapacityError` for that batch again, since nothing tells it that the lost request is gone. The error's message and cause have the refusal.

## What is not a bug

- Another client, such as a script that is run again, can be refused a batch that the first client's request then records. That request was never refused, and its caller was told that it may take effect.
  [The order of changes](../../docs/http.md#the-order-of-changes) has said since 0.2.0 that batches are not changes, and count once by their ids.
- We held back a `tag` until its call was given up, and delivered it after the same thread's next change. It got 409 after a success, a 409, and a 404 for a commit.
  It took effect after a call with a malformed name. That call changed nothing and did not return, so P36 holds, and the same section has listed this case since 0.2.0.
