# Ordered lists are built in tiles

Status: current

## The problem

A block's lists held every pair of an observation and a cell in its open planes. An LETKF with 10 MB of state and 1 MB of rows
ran out of memory on nodes of 512 MiB, though one cell needed only a few thousand pairs.

## Options

| option | why not |
|---|---|
| size the tiles from the reach | a trigger may emit to one cell of its reach or to all, so the bound can be a thousand times too high |
| count in a first pass | it doubles the triggers of every ordered model, even where the lists fit |
| **stop at 32 MiB, and halve what is left** | chosen |

A sweep that stops keeps its finished planes, and the statistics of their rows. The next tile starts at the size that last
fitted. These options were compared by reasoning, and only the last was built.

Tiles multiply the triggers at their borders, so an ordered `nearby` loop now skips the cells of other tiles. That renumbers its
transitions, which matters only if two periodic images of a row reach one cell. Along such an axis nothing is skipped.

A tile has at least one column, so a crowd in one cell is limited by memory as before. Two tests of that limit had spread
their crowds over several cells, and now put them in one.
