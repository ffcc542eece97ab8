# 798. A resumed load mixed two initial states

Status: current

Area: the client

## How it showed

A load from a function of over 64 MiB was interrupted, and resumed with a bubble moved. Iteration 0 had both bubbles.

## The cause

Only a sample of such a function is hashed, and pieces that were loaded were skipped.

## The fix

Unless the whole state was compared, the loaded pieces are sent again, before any other. The ledger has each piece's
digest, and refuses one that differs.

## The test

`test_a_resumed_load_never_mixes_two_states`.

## What it cost

Such a load is sent in full when it is resumed. With `part=`, each client compares only its own share.
