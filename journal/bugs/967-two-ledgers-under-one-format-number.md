# 967. Two encodings of the ledger had one format number

Status: current

Area: the client

## How it showed

We started this build on the folders of an earlier build that also wrote format 7. With entries alone, the voters panicked on
`DeserializeBadUtf8`. With a snapshot, they logged a failed log and never served. A new node that met that build on the wire never joined, and logged no reason.

## The cause

Fields were added to entries, snapshots and messages under format 7 and wire version 9, because neither had been released. postcard does
not describe its fields, so it was luck that these bytes gave an error. Others could have given another ledger.

## The fix

The storage format is 8 and the wire version 10. A node exits on a folder of format 7, and names both formats. In the same three runs, no
file changed, the earlier build opened its folders again with the same history, and the joining node logged that its peers speak another version.

The ledger's own tag stays `Format::V7`. No folder with the earlier meaning of that tag gets past the superblock.

## The test

`the_format_that_was_never_released_is_refused_and_left_alone` in the store. `another_cluster_and_another_wire_version_are_refused` covers the wire.

## What it cost

A cluster of an unreleased build cannot be upgraded in place, only by exports. Reading its log would also need its rules for applying
entries, as a third set. Folders of 0.2.0 open as before.
