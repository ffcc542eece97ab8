# 3501. Writing an analysis moved the ground and the lid

Status: current

Area: files and the filter

**Found by.** An outside test of the ensemble filter.

**How it showed.** PH at the ground changed by metres, differently in each member, and W at the lid was no longer 0.

**Cause.** A boundary face got the whole change of the cell beside it.

**Fix.** The ground keeps its bits, and so does a face on which the members agree beside a cell in which they differ. A
cell on which they agree wholly still passes on its change, so that copies of one file can be perturbed.

**Test.** `test_faces_on_which_the_members_agree_keep_their_bits`.

**Cost.** One more read of each staggered variable.
