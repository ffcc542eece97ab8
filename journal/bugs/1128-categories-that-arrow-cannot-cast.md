# 1128. A table with binned values had no default id

Status: current

Area: the client

**How it showed.** `observe` with no `id` raised Arrow's `ArrowNotImplementedError` for an Arrow table with a column from `pandas.cut`, or with a dictionary of string views. 0.2.0 took both.

**Cause.** The default id covers all columns, and Arrow cannot cast these dictionaries to their values.

**Fix.** The values are taken by their indices, and views are first made plain strings. A frame and its table have one id.

**Test.** `test_a_table_with_binned_values_has_the_default_id_of_its_frame` and `test_categories_of_string_views_have_the_default_id_of_their_strings` fail without the fix. [1043](1043-categories-of-intervals-had-no-default-id.md) fixed the intervals at the same time.

**Cost.** None. No id of a release changes.
