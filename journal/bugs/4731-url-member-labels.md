# 4731. A commit that is read from `url()` has its text-labelled members assigned by position

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer (narrow)

**Promise:** P142

**How it showed:** Simulation A has the members a, b, c, and B has c, b, a. `B.assign(A.read())` matches them by label. `B.assign(xarray.open_zarr(A.url()))` exchanges a and c with no error, although that Dataset's `stratus_members` states its labels.

**Cause:** The store has no coordinate for labels that are text, and python/stratus/client/members.py, `Labels._order`, reads only coordinates, never the source's `stratus_members`.

**Control:** the commit comes from `read()`.

**Fix.** Members with no coordinate are refused if their Dataset's attribute has the state's labels in another order. The attribute cannot stand in for the coordinate, since it outlasts a reordering.

**Test.** `test_members_that_only_an_attribute_labels_are_not_exchanged`.
