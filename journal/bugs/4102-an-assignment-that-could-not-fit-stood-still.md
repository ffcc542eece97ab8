# 4102. An assignment that could not fit stood still

Status: current

Area: copies and disks

**Who found it.** An outside test under load.

**How it showed.** Its pieces were taken until the disks were reserved. It then got 503 until its timeout, and its shares kept the forecast's batches out (P26, P58, K28).

**Cause.** Disk and quota were checked for one piece at a time.

**Fix.** A piece is taken only if all the rest fits too. The assignment that added a piece last can so always finish, however many are sent at once. One that would not fit even with no other simulation gets 507. Reserving the whole at the first piece was not built: a client that is killed would hold it all.

**Tests.** `no_piece_is_taken_of_an_assignment_that_does_not_fit`, `of_two_assignments_that_do_not_fit_together_one_is_completed`, and `test_tight_disks.py`.

**Cost.** A share is refused while the other shares would not fit.
