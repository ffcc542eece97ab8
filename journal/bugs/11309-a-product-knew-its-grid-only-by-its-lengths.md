# 11309. A product knew its grid only by its lengths

Status: current

Area: the client

**How it showed.** An outside test of products and forks found it. `at(simulation=)` and a DataArray combined Munich with Oklahoma. A recipe gave another simulation the first one's heights, wrapping and number of members. Over terrain, `(a & b).highest()` and `(b & a).highest()` differed by 1,800 m. A product's Dataset lost its periodic axes, so a window of it did not wrap round.

**Cause.** Only the numbers along each axis were compared, and nodes compared only the shape and the item types. An operation took the heights of its first operand's columns.

**Fix.** Operands and other simulations are placed like any array. A recipe names the hash of its domain and its fields' sizes, which nodes compare. An array carries its levels' heights for the whole grid, and they are selected by the result's own cells when they are used. A product's Dataset names the axes that still wrap.

**Test.** `tests/placing/test_products.py`.
