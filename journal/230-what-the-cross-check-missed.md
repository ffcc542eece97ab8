# 230. What the cross-check missed

Status: current

**Problem.** Three scripts showed a wrong or useless result that the cross-check let through.

| case | why it passed |
|---|---|
| a variable was zero after a `nearby` loop, within reach of the last column | three random observations are rarely at an edge |
| a reach of 16 in three dimensions | Python's 0.3 s ended in the first observation, and a pass was recorded for ever |
| readings that were all 290 K gave 265 to 338 K | the warning came only for a total that was rounded to exactly zero |

**Corners.** Real observations are seldom at a corner, so one is moved to each. The last and the first
corner come straight after the first random place, because between them they touch every edge and time
may run out. The other corners come last.

**No empty pass.** A pass is recorded only for trials whose cells were compared. If plain Python
finished no cell, there is a `CrossCheckWarning`. If every trial failed in the module too, there is no
warning, because the run itself reports the failure.

**Rounding.** Any total that rounding changes by a millionth is now a suspect, and the cell is
aggregated again from unrounded values. Suspects are taken evenly from the largest error to the
smallest. Taking only the largest would miss a model that ignores cells with almost no weight. The
threshold is 0.1% of the field's largest change, which warns earlier than 0.1% of a value such as 290 K.

**Wrong guess.** A test expected no warning for weights down to `exp(-36)` with a quantum of `2**-56`.
The new check warned, and was right: one cell was 0.68 where it should be 0.685. No quantum holds both
that weight and a total of 1, so the warning now suggests a quantum only if the sum has room for it.
