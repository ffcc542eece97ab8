# 4009. One user's small batches kept out another's (K47)

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** One user sent 12,288 rows singly to nodes of 128 MiB, within every quota. Another user's first batch then got 429.

**Cause.** The limit on small parcels had no share for each user.

**Fix.** An owner may hold only as many as stay free. One owner can so take half, a second a quarter, and so on. A fixed share of a quarter would let four users keep out a fifth.

**Test.** `test_one_users_small_batches_leave_room_for_anothers`.

**Cost.** A lone owner without a priority gets 49,152 such batches for each GiB, which is half as many.
