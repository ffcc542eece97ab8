# 1337. A user's file hid the damage of an export of 0.2.0

Status: current

Area: the client

**How it showed.** An export of 0.2.0 had lost a chunk, and its folder held a file of notes. Through a function of slices, or as a dict of lazy arrays, it was restored with zeros (P70).

**Cause.** A folder with no manifest counted as an export only if it held nothing else. That rule keeps an overwrite from deleting a user's files, but it also decided what was checked.

**Fix.** Only an overwrite has that rule. A restore passes over whatever is no Zarr array.

**Test.** Both cases of `test_an_export_of_0_2_0_is_checked_though_it_holds_a_users_file` fail without the fix. They also show that the folder is still not overwritten.

**Cost.** Such a folder is checked, and may be refused, like one without that file.
