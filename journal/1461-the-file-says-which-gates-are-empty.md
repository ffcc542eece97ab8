# 1461. The file says which radar gates are empty

Status: current

## The problem

Users unfold or calibrate a volume before it is read. In xradar's tree, "no echo" is a number, and arithmetic moves it.
Entries 797, 801 and 830 guessed at that from piles of equal values. The guess refused untouched Australian files, which
store all their weakest echoes as -30 dBZ. It also passed any change by whole steps of few gates.

## Options

1. **Tune the guess.** A changed moment can equal a measured one, bit for bit, so no threshold is right.
2. **Refuse every tree of a format that has codes.** It is sound, but it ends every program that unfolds NEXRAD or ODIM.
3. **Remove the codes before the user sees them.** `open_volume` gives NaN, which arithmetic keeps.
4. **Ask the file.** xradar's tree records its path. The file gives the gaps and the directions, and the tree only values.

We do 3 and 4. Rays are paired by direction and gates by range, so a part of a sweep, or one in another order, is read
too. Where the pairing fails, xradar has misplaced the gates (entry 1460), and the tree is refused. IRIS trees are always
refused: xradar 0.12 shifts values by one ray, which directions cannot show.

## What failed

At first a sweep had one file. That refused a velocity that was copied in from a second file, which is how Rainbow and
Belgian ODIM volumes come. Each moment now has its own.

## What it costs

- A tree from xradar needs its file, so one that was opened from memory or from a URL is refused.
- Gaps that were filled on purpose are emptied again, and so is a changed value that lands exactly on a code. Neither
  happens with `open_volume`.
- A quantity that its file lacks, and that has lost its own source, cannot be checked. It is refused if it has no empty
  gate, and is otherwise read as it is labelled.
