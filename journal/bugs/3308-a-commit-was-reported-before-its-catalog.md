# 3308. A commit was reported before its catalog

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** After a restart with a manifest due, the status said 40 and a restore gave 20.
- **Cause.** The manifest was written under the old epoch's name, which the new catalog does not follow. The watermark advanced first, and then asked for a catalog.
- **Fix.** The stretch passes to the present author, as a new one does, and its manifest is written again once a catalog leads to it.
- **Test.** `test_a_commit_is_not_reported_before_a_catalog_leads_to_its_manifest`.
- **Cost.** One more manifest after such a restart.
