# 807. On NFS, a killed overwrite hid the backup from a restore

Status: replaced by 812

Area: the client

## How it showed

After SIGKILL between the two renames, a restore said that the export did not exist.

## The cause

Only the next export put the old folder back.

## The fix

A restore does so too.

For other programs the path stays empty until then, which is a known issue. No data is lost. NFS has no call that
replaces a folder that holds files, so there must be two steps. A symbolic link could be replaced in one, but the first
change from a folder to a link takes two, and `cp -a` or `mv` of the path would no longer take the data.

## The test

`test_a_restore_finds_an_export_that_a_kill_left_aside`, and the script
`killed_overwrite_on_nfs_leaves_its_path_empty.py` for what remains.

## What it cost

Nothing.
