# 4601. Pickling left a token in a file (K41)

Status: current

Area: security and limits

**Who found it.** An outside test of the operator's tools.

**How it showed.** Dask pickles unasked, so a token that was typed in reached the home folder and its backups, and stayed there.

**Cause.** The file is how a worker, or a later process, finds the token of a pickle.

**Fix.** The file has the token encrypted, and only the pickle has the key, which is a second hash of the token. Neither gives the token alone.
A saved pickle together with its maker's private file still does, as the manual promises. Deleting the file at exit would have broken that use, and missed a killed process.
Shared memory would not reach workers on other machines.

**Test.** `test_pickling_leaves_no_token_on_disk`, `test_pickling_replaces_a_plain_or_damaged_file`.

**Cost.** A plain file of an earlier release stays until its token is pickled again, or the user deletes it. An earlier release's pickle needs `$STRATUS_TOKEN`.
