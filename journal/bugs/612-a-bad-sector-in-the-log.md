# 612. A bad sector in a voter's log is damage, and the log's room grows with it

Status: current

Area: voters and members

## The problem

The log is read whole when it is opened, and any read error was a failing disk. So one bad sector, even in an unused page, kept a
voter out for ever. With no free machine, one further restart stopped the cluster.

The space that [609](609-room-for-the-log.md) holds was 16 MiB beyond the file, and the room for the next start was measured only at the last start.
A snapshot is written before the last one is freed, so a ledger of more than 16 MiB outgrew both.

## The fix

If the same pages, eight at most, fail in ten reads in a row while all others can be read, they are read as zeros. The file is then
complete or damaged ([605](605-a-damaged-log-is-never-an-older-one.md)). Any other failure stays an error and the file is kept, because read errors may pass on
every disk at once. A log is set aside by a link, which reads nothing.

The log and its room each hold twice the file's length and 16 MiB, and both grow with the file.

## Tests

Those of `sectors.rs`, `no_zeroed_page_makes_the_file_lose_its_last_change` and `a_voter_holds_space_for_its_log_and_for_its_next_start`.

## The cost

A voter with a bad sector is away for 10 s. A voter takes 32 MiB and four times its log's length on disk.
