# 3307. A refusal was taken for damage

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** One 403 made a delete permanent, or made an archived commit look expired.
- **Cause.** Both had the same error, and damage may be skipped.
- **Fix.** `Fault` tells damage, refusals and outages apart, and only damage is skipped. A state that is refused is still recomputed, since that gives nothing up. No file counts as missing while the archive's marker is.
- **Test.** `test_a_refused_catalog_does_not_lose_a_simulation_that_a_restore_left_out` and `test_a_refused_manifest_does_not_make_a_commit_look_expired`.
