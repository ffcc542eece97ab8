# 1134. A recorded batch was refused for a revoked token

Status: current

Area: the client

## How it showed

We attacked [1127](1127-a-refusal-after-a-lost-request.md) on real nodes. Both cases break P18.

- A batch was recorded, its reply was lost, and the token was revoked. The next attempt got 401, and the call raised `AccessError`.
- A call was under way while another call of the same client gave up on the same batch. The first raised `CapacityError`, and the lost request was then recorded.

## The cause

Only a lack of room was put in doubt. A call looked for the doubts of other calls when it began, and not when it was refused.

## The fix

A 401 or 403 for a batch, or a failed proof, raises `UnavailableError` if an attempt of that call may have taken effect. The refusal is in its message and its cause.
The next call raises `AccessError`, so that a loop which repeats the call ends. Other calls' doubts are read at the refusal.

## The test

`test_a_recorded_batch_is_not_refused_for_a_token_that_was_revoked_since` and `test_a_batch_is_not_refused_for_room_after_another_thread_gave_it_up` fail without the fix.

## What it cost

Such a refusal waits up to 10 s for the call's other attempts. A call that is refused says nothing of another call that is still under way, as with two clients.
