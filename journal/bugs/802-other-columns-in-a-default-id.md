# 802. Columns that the model does not name were decoded for the default id

Status: current

Area: the client

## How it showed

Two tables that differed only in values beyond such a column's valid range got one id, so the second was dropped. A
column of lists of different lengths, or with a malformed range, made `observe` raise. 0.2.0 took those.

## The cause

The id's hash decoded every column as if the model used it.

## The fix

The hash ignores valid ranges, and takes a column that cannot be decoded as it is.

## The test

`test_a_column_that_the_model_does_not_name_need_not_be_decodable`.

## What it cost

Nothing. A column of objects that have no printable value still needs an `id`.
