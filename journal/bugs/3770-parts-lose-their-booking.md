# 3770. Batches that count together all get the last part's `at` and `lifetime`

Status: current

Area: the client

- **Who found it:** An outside check of a fix.
**Class.** wrong answer (minor: HTTP's new `part=` only; the service gives all parts one booking)

**Promise.** P88, P20

**What a user sees.** Part 0 is posted with `at=5&lifetime=3`, and part 1 with neither. Both get 200, and part 0 takes part in iteration 1 alone. Also (seen once, not in the script): a waiting part that is sent again with other values gets 200 `{}`, not 409, and the first values count.

**Cause.** crates/ledger/src/data/parcel.rs, `record`: a draft keeps no booking, and about line 176 admits every part to the last one's cohort (so `reach` too, by reading). About line 137 accepts a repeated position without comparing its id or fingerprint.

**Does 1fa55793 have it?** No: it has no `part=`.
- **Fix:** Parts with other bookings, or a repeated part with other values, are refused.
- **Test:** `test_parts_with_other_bookings_or_values_are_not_joined`
