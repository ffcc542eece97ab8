# 5503. A linear reflectivity was taken for dBZ

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**How it showed.** A moment in mm6 m-3 gave observations of thousands of dBZ.

**Cause.** Only a velocity's units were looked at.

**Fix.** It is refused.

**Test.** `test_a_linear_reflectivity_is_not_taken_for_dbz`.
