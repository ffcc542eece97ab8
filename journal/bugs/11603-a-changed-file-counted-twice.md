# 11603. A corrected or recompressed file counted twice

Status: current

Area: the client

**How it showed.** An outside test of the client found it. A file that was corrected in place counted again through any other folder. So did one that was moved and compressed otherwise.

**Cause.** The client knew no paths, and looked for a moved file only by its bytes.

**Fix.** A file that has a stored one's path, or its base name and rows, is refused. See [11600](../11600-a-repeat-has-the-same-path-and-bytes.md).

**Test.** `test_a_mended_file_is_refused_however_it_is_given`, `test_a_file_that_is_moved_and_saved_anew_is_refused` and `test_files_that_change_between_ingests_count_once`.
