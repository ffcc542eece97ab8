# 5102. Three users could fill the pool of all (K42)

Status: current

Area: copies and disks

**Who found it.** A review of the documents.

**How it showed.** A default limit is a third of the pool. Three users who stored what they may left a fourth no disk, and no room in the ledger.

**Cause.** The pool was first come, first served.

**Fix.** Up to an eighth of it is divided into a floor for each user who may write, and one for a newcomer (`ledger/users/pool.rs`). New work cannot take another's floor. Records of runs that were admitted can, and so can a user whose limit an administrator has chosen.
To let each user hold only as much as stays free was not built: it halves what is left with each user, and so promises the tenth nothing.

**Test.** `users_who_take_all_that_they_can_leave_some_to_each_other_user_and_to_a_newcomer`, for the disk and the ledger.

**Cost.** With eight users, the third who fills a quota gets 38 simulations where the first got 48.
