# 5305. The service accepted the history that a restore had given up

Status: current

Area: the cycling service

**Who found it.** An outside check of this round's fixes.

**How it showed.** Started on the replaced cluster, it published again the analyses of a file that had been taken back.

**Cause.** The first form of the fix 5720 trusted the identity and the origin, which both histories have.

**Fix.** Other digests are accepted only if the simulation has been restored to a chosen commit since the journal last saw it.

**Test.** `test_cycles_that_were_repeated_by_hand_without_a_file_are_published_again`.
