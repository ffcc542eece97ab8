# 5500. An old assignment counted again after 64 later inputs

Status: current

Area: the client

**Who found it.** A check of an earlier fix.

**How it showed.** After an upgrade, a script that runs again repeats an `assign` with no id, if its handle does not show its place and over 64 inputs have followed.

**Cause.** A comparison cost the upload of a piece, so only a few stored assignments were compared.

**Fix.** An acknowledgment gives its source, so a handle compares all of them from one listing.

**Test.** `test_an_assignment_with_an_earlier_releases_random_id_does_not_count_again`, which now uses the recorded folder of format 9.

**Cost.** On a simulation from an earlier release, a handle's first `assign` with no id lists all batches.
