# 831. Racing exports without locks raised a bare OSError

Status: current

Area: the client

## How it showed

Three processes switched one folder with no locks, and were delayed and killed at random. In 481 rounds the folder never
showed a mix, but five processes ended with "Directory not empty" or "File exists".

## The cause

Only a missing file was taken as a sign of another process.

## The fix

These errors, and NFS's stale handle, now mean the same: the export waits, or raises a `ConflictError`.

## The test

`test_a_work_folder_whose_owner_still_writes_is_no_error`.

We also copied exports whose overwrite was killed at 18 steps. `cp -r`, `cp -rL`, `cp -a`, `tar` and `tar -h` gave the old or the
new commit, to xarray too. A copy that leaves out links or hidden folders is incomplete. A restore refuses it, while xarray reads
the absent chunks as fill values. We had no NFS server, and no `rsync`.

## What it cost

Nothing.
