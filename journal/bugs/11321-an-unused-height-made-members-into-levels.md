# 11321. An unused height made the members' dimension the levels

Status: current

Area: the client

**How it showed.** An outside test of the fixes found it. The bug was never released. With an unused `height` along (ens, y, x), an ensemble was refused, or its members and levels were swapped. A map with one `step` became a volume.

**Cause.** The third dimension from the end of such a variable was guessed to be z, and its column then identified that axis for every field.

**Fix.** Columns are taken only once the members are split off and the axes are known, along the dimension that is z. The guess is gone.

**Test.** `test_an_unused_height_makes_no_dimension_the_levels`.
