# 6714. On a fork with `keep_every`, a `room_until` before its first commit gets 503 for full disks

Status: current

Area: copies and disks

**Who found it.** An outside test of the client.
Harm: other. Promise: P32; http.md "`room_until`". Regression since 1fa55793: no.
**How it showed.** A fork of commit 130 has `keep_every=30`. `POST .../batches/b?room_until=100` on empty disks answers 503 `no_room`: "3458764513.822 GB would be needed". The parent accepts the same request. 1fa55793 has no such option.
**Cause.** crates/ledger/src/data/retention.rs `multiples_through`: `last / every - first / every` wraps round. `check_room_until` passes it the caller's number.

**Fix.** An iteration before the first commit counts as that commit.

**Test.** `test_no_room_is_needed_to_reach_an_iteration_before_a_forks_first`.
