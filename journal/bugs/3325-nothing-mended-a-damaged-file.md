# 3325. Nothing mended a damaged file

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** `verify` named a damaged batch that the cluster still held, and later commits were reported as archived. It also passed a state that had no `zarr.json`.
- **Cause.** It only read, and only chunks.
- **Fix.** It checks a store's documents and coordinates too. It writes a damaged state, batch or assignment again if the cluster holds it, and a document from its second copy. It still reports them. A batch has one copy, so damage that is found after the batch has expired cannot be mended. A second copy would double the space and traffic of all observations.
- **Test.** `test_verify_writes_again_what_the_cluster_still_holds`.
- **Cost.** `verify` reads a few more small files for each state.
