# 6721. After the archive's folder returns to a snapshot, every later commit is reported as archived, and none can be restored

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.
Harm: lost data. Promise: P82. Regression since 1fa55793: unknown.

**How it showed.** The archive's folder is put back from a snapshot that is one cycle old, as after the failure of a file server. The cluster writes on. Four cycles later the status is current, with no error, and `archived` is 350.
A restore fails on the one missing manifest, although the state of 350 and its manifest are sound. Control: no snapshot is put back.
`verify` does name the manifest, but cannot write it again, although the cluster has the whole history. archive.md allows a restore to fail if both copies of a file are lost; these commits were reported after the loss.

**Cause.** `Folder::append` (archive/src/folder.rs) writes the next manifest and count without checking that the manifest before it exists, or that `count.json` has not gone back.

**Fix.** A manifest is written only if the one before it exists. Otherwise the archive's status names the cause and the remedies, and nothing more expires. What had expired before the folder went back is lost with it.

**Test.** `test_nothing_is_called_archived_after_the_folder_has_gone_back`.

**Cost.** One more read for each manifest.
