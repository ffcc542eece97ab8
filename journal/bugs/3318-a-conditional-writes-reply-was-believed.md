# 3318. A conditional write's reply was believed

Status: current

Area: the archive

- **Found by.** Outside tests of the archive and of S3's contract.
- **How it showed.** After a lost reply the owner's record had one copy. After a 409 a restore said that the archive was damaged.
- **Cause.** Both replies were read as another writer's success.
- **Fix.** The file is read back, and decides. If it is missing, the write is tried again.
- **Test.** `test_the_owners_record_is_whole_after_a_fault_of_its_write`.
