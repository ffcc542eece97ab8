# 5723. On a periodic grid, the filter takes a row between the last cell and the first for one outside the grid

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer, in diagnostics only (small). Promises: P144, P148.
- How: a row at x = 7.5 of 8 periodic cells, between two levels that are further off than its vertical radius. It gets code 4 and NaN for O-B, O-A and `hx`. At x = 6.5 it gets code 1 and its departures.
- Cause: python/stratus/models/localisation.py `is_outside` tests `position <= shape - 1` on periodic axes too.

**Fix.** An axis round which `nearby` wraps has no edge.

**Test.** `test_a_row_between_the_ends_of_a_periodic_axis_is_not_outside`.
