# 3655. A long name of a coordinate filled all disks

Status: current

Area: security and limits

- **Found by.** An outside test of the operator's tools.
- **How it showed.** A simulation could never be archived, so none of its commits expired.
- **Cause.** The name becomes a folder's name in the archive, and its length was not checked.
- **Fix.** A name of over 255 bytes, or with a control character, is refused. Commits that wait for the archive are still not charged to their owner, and a simulation that already has such a name has to be deleted.
- **Test.** `tests/http_api/test_hostile_input.py`.
