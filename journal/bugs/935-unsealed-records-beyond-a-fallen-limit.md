# 935. Short runs added far more than a 32nd to a fallen limit

Status: replaced by 1081

Area: security and limits

**How it showed.** In an attack on [925](925-records-are-reserved-before-their-commits.md), a user who was over her limit ran 16 forks for 90 iterations each, and added 29% of the limit.

**Cause.** Only sealed records counted towards the 32nd, and a simulation seals none before 100 commits have expired.

**Fix.** Unsealed records count too, and so do those that the user's other runs have reserved. One run's reservation can still come on top.

**Test.** `test_short_runs_of_many_forks_add_little_to_a_user_whose_limit_has_fallen`.

**Cost.** The records of retained commits count too, so such a user is stopped earlier.
