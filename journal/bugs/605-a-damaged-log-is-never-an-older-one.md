# 605. A damaged log is never taken for an older one

Status: current

Area: voters and members

## The problem

redb keeps two transactions, and takes damage to the newer for a torn write. So one flipped bit made a voter's log silently older.
Two such voters of five lost a confirmed tag.

## The fix

Every change is followed by an empty transaction before it is acknowledged. Both transactions then hold it, so the file is complete or is refused.
redb's two-phase commit costs the same, but one bit of its header still chooses between the two transactions.

## Tests

`no_flipped_bit_makes_the_file_lose_its_last_change` flips a bit in each byte of the header, and in the last entry.

## The cost

Two flushes for each group of entries, where there was one. The time on real disks was not measured.
