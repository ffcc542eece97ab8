# 11311. A product's type depended on the data, and a DataArray on the left raised a bare error

Status: current

Area: the client

**How it showed.** An outside test of products and forks found it. `count` and `fillna(0.1)` of a field that may be missing were float64 on a cluster and float32 in one process. `observed - composite()` raised xarray's `ValueError`.

**Cause.** Both operations took a short cut where nothing can be missing, and one process knows only whether anything is. xarray and masked arrays never leave an operator to the operand on their right.

**Fix.** The short cuts keep the type of the long way. A product that is asked for its values raises an `InvalidError`, which names the forms that work.

**Test.** `test_a_products_type_does_not_depend_on_whether_a_value_is_missing`, `test_a_dataarray_on_the_left_is_refused_with_a_form_that_works`.
