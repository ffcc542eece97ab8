# 3662. The dashboard drew some fields wrongly

Status: current

Area: tools for operators

- **Found by.** An outside test of the dashboard.
- **How it showed.** Falling latitudes had north at the bottom, members were not drawn, one NaN made a field black, and a narrow range had one number at both ends.
- **Cause.** The slice assumed rising axes, scalar fields, finite values and three digits.
- **Fix.** Both maps follow the coordinates' direction, a member is read with `members`, missing cells are grey, and the legend has the digits that its range needs.
- **Test.** `test_north_is_up_and_a_narrow_range_has_enough_digits`, `test_members_and_fields_with_missing_values_are_drawn`.
