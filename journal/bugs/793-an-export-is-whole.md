# 793. Exports were mixed, destroyed, or taken on trust

Status: current

Area: the client

## How it showed

Two exports to one path published cells of two commits, and zeros. Ctrl-C in an overwrite destroyed the old export and
the new. Any Zarr folder with a `stratus_digest` attribute passed for an export, and could be overwritten. Nothing was
flushed. `s3://bucket/a.zarr` made a local folder.

## The cause

All exports to a path shared one draft, the old folder was deleted before the rename, and xarray copies attributes into
whatever is made from a Dataset.

## The fix

Each export has a draft of its own. It gets a manifest, with the commit and every file's checksum, and is flushed. Then
it is exchanged with the old folder in one step. Where that is not possible, as on NFS, the old folder is renamed first,
and is put back by the same process or else by the next export. A folder is replaced only if it has a manifest and no
other files. An export of 0.2.0 has none, and is recognised by computing the digest of its cells. A URL is refused. The
flush, the rename of the old folder and the comparison of iterations were also in 924554cb (kept as c66de0b).

## The test

`tests/cluster/test_exports.py`. It checks that each file is flushed before it is published; we staged no power cut.

## What it cost

An export reads its files once more and flushes them. An export that is already there is read to check it. It holds one
more file, `stratus-export.json`. On NFS, a kill between the two renames leaves the path absent until the next export.
