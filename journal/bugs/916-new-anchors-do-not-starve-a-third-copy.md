# 916. New anchors do not starve a leased commit's third copy

Status: current

Area: copies and disks

**How it showed.** Five real nodes ran 60 iterations a second with `retention=0`, while a reader pinned commits and held commit 7. Nothing expired for 72 s, and 66 anchors were kept.
In the simulator one pin was enough.

**Cause.** [910](910-a-leased-commit-gets-a-third-copy-before-it-expires.md) keeps an anchor until the leased commits after it have third copies, and made those only when a node had
nothing else to repair. If anchors come faster than rounds of repair end, a node always has one. In the other direction, a stream of third copies kept a node from taking over
the copies of a full disk, which it also does only when it has nothing to repair. We read that, and did not stage it.

**Fix.** Third copies wait for repairs and for moves from full disks, but share a round with the new anchors of a run under way. The oldest commit goes first, so neither kind starves
the other. `lacking_copies` counts neither, so it reaches 0 as before. Counting third copies was what made the audit stick with the first version of 910.

**Test.** `a_stream_of_anchors_does_not_keep_a_leased_commit_from_its_third_copy`.

**Cost.** A new anchor can wait for 16 more copies on each node. Readers who lease commits faster than they can be copied still delay expiry, by at most the minute that a lease lasts unless it is renewed.
The same case on real nodes, on busy cores, still had its oldest anchor about that minute behind.
