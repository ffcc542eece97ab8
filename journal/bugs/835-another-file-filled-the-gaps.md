# 835. Another file of the same name filled a half-sent file's gaps

Status: current

Area: the client

## How it showed

0.2.0 had sent the middle of a file. `ingest` of another file with that name raised a conflict, but had already added 600 of
its rows. The right file was then refused.

## The cause

[818](818-gaps-in-a-half-sent-file.md) sent the batches in order, so a gap was filled before a stored batch was compared.

## The fix

The stored batches are compared before any gap is filled.

## The test

`test_another_file_of_the_same_name_fills_no_gap`.

## What it cost

A half-sent file of 0.2.0 is read twice.
