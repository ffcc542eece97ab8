# 11210. A wide row took minutes to send

Status: fixed

Area: the client

**Found by** an outside test of the limits.

**How it showed.** One row of 4,000 values took the client 30 s, and one of 16,000 did not return in a minute.

**Cause.** The cross-check asked Arrow for the list of all names twice for each column.

**Fix.** It lists them once.

**Test.** `test_a_wide_tables_names_are_not_listed_again_for_each_column`.
