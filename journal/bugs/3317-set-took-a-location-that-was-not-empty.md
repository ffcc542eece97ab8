# 3317. `archive set` took a location that was not empty

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** A folder with other people's files was accepted.
- **Cause.** It listed only catalogs.
- **Fix.** It lists the top of the location. Hidden files and `lost+found` do not count.
- **Test.** `test_a_location_with_other_files_is_refused`.
