# 3320. Lazy reads mixed two histories

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** After `undelete --at`, a Zarr URL and a series each gave cells of both histories.
- **Cause.** They named only an id and iterations.
- **Fix.** The URL has the commit's digest. A series fetches its digests when it is made.
- **Test.** `test_a_url_and_a_series_give_only_the_commits_that_they_were_made_for`.
- **Cost.** A series makes one more request for each 1,000 iterations that it touches. After a restart of the whole cluster, an older series leases its commits in place of using one cone.
