# 1004. The room for a voter's next start was held only once

Status: current

Area: voters and members

[1025](1025-the-log-took-the-room-of-its-next-start.md) has since changed the order in which the space is taken.

**How it showed.** An attack on [609](609-room-for-the-log.md), with three real nodes on full file systems (tmpfs). They survived one restart. Another program then took the space that had become free,
and after a second restart no voter could write its log. No commit could be read, and nothing could be deleted.

**Cause.** A start frees the old log, and asks for the same space again. If the start has used one page for anything else, some file systems refuse the whole request, so no room was held.

**Fix** (`disk.rs`). After "no space", the voter asks for 512 KiB less, until it succeeds.

**Test.** `a_file_system_that_is_one_page_short_still_gives_nearly_all_the_room`. It has no real file system, since that needs a mount.

**Cost.** Up to 32 more calls for each file when a log grows on a full file system. If another program takes all that is left over, each start gives up as much as 1 MiB of the room.
