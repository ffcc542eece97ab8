# 988. The default id missed which ends belong to an interval

Status: current

Area: checks and costs

**How it showed.** Two tables whose intervals differed only in `closed` got one id, so the second was acknowledged and dropped (journal 996).

**Cause.** The id hashes values, and pandas keeps the closed side in the column's type.

**Fix.** The side is hashed with the values.

**Test.** The second case of `test_labels_of_any_type_in_any_mapping_tell_tables_apart`.

**Cost.** None for ids of a release. Nobody has attacked this fix.
