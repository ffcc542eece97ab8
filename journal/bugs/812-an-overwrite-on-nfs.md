# 812. On NFS, a killed overwrite left the export's path empty

Status: current

Area: the client

## How it showed

After SIGKILL between two renames, the path did not exist, and the old export lay in a hidden folder beside it.

## The cause

NFS cannot exchange two folders, or rename one over another that holds files.

## The fix

It can replace a file or a symbolic link in one step. So the folder stays, and its files are switched
(`client/switching.py`). Each becomes a link through one link, `current`, to the same old file. One rename points `current`
to the new files, and each link is then replaced by its file. The links are relative and stay inside the folder, so a copy
that is made after a kill is whole too. The next export turns them into plain files.

We did not make the path itself a link, since `cp -a` and `mv` would then leave the data behind. Refusing every overwrite
would have stopped `stratus run -o` in most home folders.

## The test

`tests/client/test_switching.py` kills a switch before each of its steps. It also pauses one at each step while a second
runs, with locks and without. `test_an_interruption_leaves_the_old_or_the_new` does so for a real export. They run on a
local file system with the exchange turned off; we had no NFS server.

Three processes that overwrote one export with no locks, and were killed at random, found a flaw in the first version: a
process that another had stopped from settling a stage still deleted it. That has a test too.

## What it cost

Six more operations on metadata for each file. Where there is no exchange, two overwrites are refused: by an export with
another number of dimensions, and on a file system with no symbolic links.
