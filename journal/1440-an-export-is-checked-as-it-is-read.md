# 1440. An export is checked as it is read, and a fill value is missing

Status: current; its overwrite is replaced by 1485

## The problem

Zarr gives its fill value for a chunk that is gone. To notice that in any array that came from an export, the client looked through the private
wrappers of xarray and Dask for a store, compared inodes and time stamps before and after each read, and searched for chunks of zeros
([1321](bugs/1321-zeros-of-an-old-export-in-memory.md)). With the overwrite by symbolic links, that was 844 lines in four files. Nine ways of handing
over a damaged export of 0.2.0 still restored zeros. Vector fields broke the digest, and a field that may be missing took a lost chunk's NaN as data.

## The rules

1. **Only a path or URL is an export.** It is read through a store that compares each file with the manifest as it was when the export was opened.
   That one comparison covers damage before the read, damage during it, and an overwrite. It needs no pass of its own, and no inode.
   Without a manifest, the export is compared once with its digest, and its files must then stay as they were.
2. **Any other array may not hold the fill value of its Zarr store.** xarray keeps that value in `encoding` through loading, cutting and copying, so
   this refuses all nine forms. Where the client can list the store, and it has every chunk, the value is data.
3. **An export's fill value is one that no state can hold.** For a field that may be missing, that is infinity.

## What it costs

- A sound array of integers with zeros, which xarray opened from Zarr, is refused until `drop_encoding()`. So is such a store by path, if it left out a chunk
  of zeros. Nothing tells it from a store that lost the chunk.
- In a field that may be missing, a fill value of 0 is refused too. Taking it as missing would turn every real zero into NaN.
- A Dataset that the user opened is no longer compared with its export. A chunk of another commit in it is not noticed.

## Overwriting where folders cannot be exchanged

| option | why not |
|---|---|
| links through a stage in the folder, as before | 198 lines, with locks that may not span machines |
| the path is a link to a hidden folder | `cp -r`, `rsync` and `mv` would back up the link alone |
| refuse | `stratus run -o` would fail every second time on NFS and Lustre |
| **move the old export into the draft, then the new one out** | chosen |

The path never names a mixture, and both exports are whole throughout. But it is absent between the two renames. After a kill just then, other programs
find nothing until the next export or restore puts the old one back. Local file systems still exchange the two in one call.

The permutations of fields stay for exports without a manifest. 0.2.0 recorded no order, and its chunks have no checksum.
