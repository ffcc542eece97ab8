# 790. A file's rows counted twice when it was divided in another way

Status: current

Area: the client

## How it showed

A file that grew past 250,000 rows counted its old rows twice. So did another `batch_rows`, and a writer's hidden draft
once it was renamed.

## The cause

A file's first rows were called `name` or `name#0`, by its size. `ingest` also listed hidden files.

## The fix

The first batch is always `name`, and the others wait for it. So a second division meets a conflict before it adds a
row. Before it sends a file, the client asks for its first batch, under the name of 0.2.0 too, and divides the file as
it was divided then. Files that begin with `.` or `_` are left out, as `stratus run` always did.

## The test

`test_a_file_is_divided_as_it_was_the_first_time`, `test_a_file_that_has_grown_or_changed_is_a_conflict` and
`test_a_file_that_0_2_0_divided_is_not_counted_again`.

## What it cost

Two small requests for each file. A large file's first batch travels before its others, and has another id than in
0.2.0.
