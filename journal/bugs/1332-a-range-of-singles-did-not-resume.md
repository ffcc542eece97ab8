# 1332. A simulation of 0.2.0 with a range of float32 did not resume

Status: current

Area: the client

**How it showed.** For `np.arange(0, np.float32(n), 0.1)`, the compiler that stands for 0.2 made another module than 0.2.0 did. A script that resumes such a simulation needs the same one.

**Cause.** An earlier fix for such ranges was also in the version for 0.2, and [1285](1285-a-range-in-the-wrong-types.md) kept it there.

**Fix.** That version has the lines of 0.2.0 again. New simulations are not affected.

**Test.** `test_the_compiler_of_0_2_makes_that_releases_module_for_a_range_of_singles` has the hash of the module that 0.2.0 makes. It fails without the fix.

**Cost.** None.
