# 3326. Prune misread a bucket

Status: current

Area: the archive

- **Found by.** An outside test of what the code assumes of S3 and NFS.
- **How it showed.** In a bucket that forbids deleting, it wrote catalogs until its timeout. With 1,000 keys that stand for folders, it never ended.
- **Cause.** A bulk delete's denied key was a general error. A folder's key is listed under a name that cannot be deleted.
- **Fix.** A denied key is a refusal, and prune tries a delete before it gives anything up. Empty keys are passed over, and stay.
- **Test.** `test_prune_gives_up_nothing_if_deleting_is_forbidden_and_ignores_folders_keys`.
