# 4105. Simulations that were never loaded took the users' pool

Status: current

Area: copies and disks

**Who found it.** An outside test of the operator's tools (K42).

**How it showed.** Three users made empty simulations up to their quotas. A fourth was refused, with nothing reserved on the disks (P61).

**Cause.** The pool counted a simulation from its creation, and the disks from its first piece.

**Fix.** The pool does as the disks do, and is checked again at the first piece. The owner is still charged from the creation. At first unloaded simulations counted against nobody, but `test_quotas.py` requires that large ones cannot overbook the pool. So they still count against the creations of a user who would hold over an eighth of the disks. Three users who really store a quarter of the disks each do fill the pool: a lab with more such users lowers the default `disk_bytes`.

**Tests.** `a_simulation_takes_from_the_pool_only_from_its_first_piece_on` and `test_simulations_that_were_never_loaded_leave_room_for_another_user`.

**Cost.** A first piece can be refused although the creation was not.
