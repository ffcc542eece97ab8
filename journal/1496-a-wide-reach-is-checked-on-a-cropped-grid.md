# 1496. A wide reach is checked on a cropped grid

Status: current

The cross-check reads a region with its whole halo. For an LETKF with 40 members, 8 fields and a reach of 14 x 45 x 45, that is all
354 MB of a grid of 30 x 96 x 96. The cap is 32 MiB, so the model was not checked.

| option | result |
|---|---|
| read the window in parts | Python would still have to visit 240,000 cells for one observation in 0.3 s |
| step a smaller region | the kernel requires the whole halo even of one cell, which is nearly as large |
| **take about 125 cells around one observation as a grid of their own** | chosen: its edges bound every reach |

Both sides see the same small grid, so a difference is still the compiler's. The crop is used only when the real grid compared nothing.
It does not reach a branch that only distant cells take, such as the outer half of a wide taper.
