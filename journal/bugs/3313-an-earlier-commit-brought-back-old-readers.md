# 3313. An earlier commit brought back old readers

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** For some seconds after `--at`, the archive had that commit's readers, tags and retention.
- **Cause.** The cut was in a catalog before a manifest repeated the settings.
- **Fix.** Until a manifest follows the cut, the catalog has the settings. If the newest manifest is damaged, they come from the newest sound one, and not from the chosen commit's.
- **Test.** `test_an_earlier_commit_has_the_newest_settings_before_any_manifest`.
