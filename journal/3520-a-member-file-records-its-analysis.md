# 3520. A member file records its analysis

Status: current

The filter works at the cells' centres, and a staggered variable gets the change, averaged to its faces. The new faces' midpoints are then
a smoothed analysis. A second write took its change from those midpoints, and so changed U by 0.65 m/s where nothing had been observed.

| option | outcome |
|---|---|
| Choose faces whose midpoints are the analysis | The increment alternates in sign to the end of the row, far beyond the radius. Not built |
| Keep only a hash, and refuse a second analysis | It would also refuse two filters in turn, each of which starts from the files. Not built |
| Tell from the values which background an analysis had | Undecidable once the second pass updates every cell that the first did. Not built |
| A file beside the member | It is lost when a member is copied. Not built |
| A variable in the member, with a hash of the faces | Chosen |

Reading uses the record too, so a state that is written and read again has the same bits, and a write need not know whether the files were
assigned in between. A forecast changes the faces, which ends the record. The cost is one variable for each staggered field.

A Dataset is always averaged from its faces. A cell that still equals that average therefore counts as unchanged.
