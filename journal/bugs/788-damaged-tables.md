# 788. Damaged tables were acknowledged

Status: current

Area: the client

## How it showed

A Parquet page with a flipped bit was applied although the file had page checksums. An Arrow stream that was cut between
two record batches was acknowledged with half its rows.

## The cause

The Parquet reader was built without checksums, and Arrow lets a stream end without its marker. The stream decoder also
ignored a schema's byte order.

## The fix

Page checksums are checked, by the node and by the client where it reads a file itself. A stream needs its end marker,
and a big-endian one is refused.

## The test

`tests/http_api/test_damaged_tables.py` and `a_stream_that_lacks_its_end_marker_is_refused`.

## What it cost

A writer must close its Arrow stream.
