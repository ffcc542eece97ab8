# 814. The default id still missed some differences

Status: current

Area: the client

## How it showed

The second of two tables was acknowledged and dropped, if they differed only in one of these:

- a named index of evenly spaced integers, such as `hour`, in a Parquet file or an Arrow table;
- the date in a time's `units`, such as `hours since 2026-05-01`;
- nanoseconds, in a time with a zone or a time of day;
- integers beyond 2^53, in a column that also has a missing value.

## The cause

pandas stores such an index in the table's metadata, and not as a column. The others were lost in conversions.

## The fix

The index and the date are hashed. pandas' own types go to Arrow directly. A list or a column of objects is converted
only if every value survives that.

## The test

`test_an_index_that_pandas_stores_as_a_range_tells_tables_apart` and `test_no_conversion_hides_a_difference_between_two_tables`.

## What it cost

One more pass over lists and columns of objects.
