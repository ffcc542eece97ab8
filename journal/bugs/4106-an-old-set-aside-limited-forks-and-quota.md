# 4106. A `set_aside` of format 9 limited forks, and counted as a simulation

Status: current

Area: copies and disks

**Who found it.** A reading of what [3200](../3200-set-aside-keeps-the-simulation.md) left.

**How it showed.** `later_batches=True` was refused for a commit before it (P97), and each took one of the owner's `simulations` (P94).

**Cause.** The earlier commits lie in a hidden predecessor, which lacks the later batches.

**Fix.** Such a fork inherits from a copy of the predecessor to which the batches, assignments and marks of its successors are added. The upgrade stops counting predecessors as simulations. The disk that they hold is still charged.

**Tests.** The last two of `test_recordings.py`.
