# 6104. A second reading of two of the simulator's checks

Status: current

Somebody who wrote neither change read both.

**`exercise_all` sends work again that was too large for the disks** ([5206](bugs/5206-the-simulator-did-not-send-again.md)). That is right: the refusal is final (P120), and the second try must succeed.
It was too wide, since it also excused a refusal when every disk had been enlarged already. It now needs a disk that the ledger knew to be small.

**`are_voters_in_place` accepts a lost machine's vote** ([5000](5000-three-voters-of-a-rack-share-two-votes.md)). That is right: before, the simulated operator removed the machine, so that state was never checked.
It was too wide, since it counted no seats there, and took the leader's word for who should vote. It now requires a voter in every seat of the machines that stay, at most one more, and no two on a machine.

The same change spares the last machine outside a rack from the next fault. Nothing can be confirmed without that machine (P79), so no progress could be required.
That test uses the ledger's own idea of a rack, and would not notice a mistake in it.
