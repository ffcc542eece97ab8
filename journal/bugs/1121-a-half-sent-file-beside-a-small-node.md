# 1121. A half-sent file could not be finished beside a small node

Status: current

Area: memory

## How it showed

A small node joined after a file's first batch. The rest was refused for its size, and smaller batches were a conflict ([996](996-attacks-on-the-client-and-the-upgrade.md)).
Three relatives showed while we fixed that.

- The retry of [719](719-files-for-small-nodes.md) did not start if the small node itself received the batch, since it answers 413. Its batches could also be too large for that node.
- If that retry was interrupted after its first batch, the same call was a conflict from then on.
- 0.2.0 had sent a file whole, and one later part after it grew. This release then sent that part's rows again.

## The cause

The first batch fixed the size of all others, and only that kept two clients from overlapping. Stored parts at other rows were ignored.

## The fix

The first batch fixes the size of the file's *spans*. A later span is one batch, or is cut into batches of the one size that any node takes, which depends only on the model.
Its first batch is `name#first_row` either way, and the others wait for it. So of two clients that send a span in two ways, one gets a conflict before it adds a row.
A file with a stored part that fits neither way gets no more rows.

That size is 15 MiB, at 8 bytes for each value, since a file's columns may be wider than the model's.

## The test

`test_a_half_sent_file_is_finished_through_a_small_node_that_joined_since`, `test_a_half_sent_file_is_finished_in_smaller_batches` and
`test_a_file_that_0_2_0_sent_whole_and_in_part_after_it_grew_gets_no_more_rows` fail without the fix.
`test_two_clients_that_send_a_span_whole_and_cut_count_no_row_twice` tries twelve orders. The real client of 0.2.0 added nothing to a file with a cut span.

## What it cost

The size of the small batches is now part of the stored ids, and must not change. A file that has only its first batch still needs the same `batch_rows`,
because it cannot be told from a file that was sent whole and has grown.
