# 792. One bad file stopped every later cycle of `stratus run`

Status: current

Area: the client

## How it showed

`stratus run model.py drop/` from cron uploaded every old file again. One file with a NaN stopped all later cycles, and
the error did not name it.

## The cause

The first refusal ended the command, and only an upload could show that a file had been sent.

## The fix

A refusal names its batch. A simulation that has already run goes on without a refused file, unless its model depends on
order; the command lists such files and exits with 1. A file that the simulation has is not uploaded if its rows have
the stored fingerprint, which `stratus-node` computes with the node's own decoder. A file that has changed is still a
conflict.

## The test

`test_a_bad_file_is_named_and_does_not_stop_later_cycles` and
`test_files_that_the_simulation_has_are_not_uploaded_again`.

## What it cost

The client decodes each old file, in place of uploading it.
