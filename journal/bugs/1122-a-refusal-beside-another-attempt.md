# 1122. The client refused a batch that was in, or went in later

Status: current, and extended by [1127](1127-a-refusal-after-a-lost-request.md)

Area: the client

## How it showed

We attacked [968](968-a-refused-batch-was-recorded.md) in three ways, and each broke P18. The errors advise smaller batches, which would count the rows twice.

- A batch was recorded. Sent again to a small node, it got 413.
- An attempt at a large node was slow. The hedged attempt got 413 at a small node, the call raised, and the first attempt was recorded. The table was sent as 19 MB and stored as 10 MB, so the ledger's limit did not apply.
- The hedged attempt got 507 for a quota. The quota was raised, and the first attempt arrived.

## The cause

The client took one attempt's refusal for the outcome of the call. A 413 comes from one node's memory, before it looks at the id. A 507 holds only while the room is lacking.

## The fix

After a 413 or a 507 for a batch, the client waits up to 10 s for its other attempts, and returns an acknowledgment if one gets it.
If an attempt is unanswered, or ended with a 503 or a broken connection, the call raises `UnavailableError`, as any call does whose outcome is unknown.
After a 413 the client also looks the id up, and returns the acknowledgment if the values are the same.

## The test

The three tests of `test_refused_batches.py` fail without the fix. `test_a_batch_is_refused_for_room_only_if_no_earlier_attempt_can_take_effect` covers 503 and 429.

## What it cost

During faults, a lack of room may be an `UnavailableError`, whose message and cause have the refusal. The audit records it as the 507 that it was before.
A call that was given up can still take effect after a later call was refused, as [the guarantees](../../docs/guarantees.md) say of any call.
A client of plain HTTP must apply the same rule to its own attempts.
