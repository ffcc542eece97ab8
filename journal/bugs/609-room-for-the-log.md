# 609. A voter holds space for its log

Status: current

Area: voters and members

## The problem

Every read is logged. When another program filled the voters' file systems, their logs soon could not grow, and a failed voter needs a second file to
start again. With no leader no commit could be read, and nothing could be deleted.

## The fix

The log's file is allocated 16 MiB beyond its end, which is more than is logged between two snapshots. The empty file `raft.redb.room` holds the space for the
next start's copy, and is deleted just before that copy is made. Both allocations may fail without an error.

## Tests

`a_voter_holds_space_for_its_log_and_for_its_next_start`. It checks the allocation, since a full file system needs a mount.

## The cost

32 MiB and one more copy of the log on each voter. A program that keeps writing can take the space in the moment when it changes hands. A file system that cannot
allocate ahead, or copies on write, gains nothing.
