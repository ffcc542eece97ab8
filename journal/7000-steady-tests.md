# 7000. Each test process has its own cores

Status: current

**Problem.** Several full runs failed on one test that passed when repeated. Nine test processes shared 32 cores. A `LocalCluster` with no `threads=` sized itself for the whole machine,
and failure detectors use real time, so one test's load could look like a fault to another. Property tests drew new cases in every run.

**What changed.**

- `tests/conftest.py` gives each test process about three cores and an equal share of the memory. Nodes and other children inherit the cores.
- A cluster with no `disk=` gets at most 16 GiB. An equal share of the free space was rejected, since it would differ from run to run and could refuse a test's reservation.
- Hypothesis and proptest have fixed seeds in `make test`, and new ones in `make soak`.
- `settle` waits for copies, votes, expiry and the archive. Loops that only polled now call `eventually`, whose limit is 300 s where they had the test's 900 s.

**Result.** With 11 processes, all 3,488 Python tests of 7741e765 passed in 27 minutes, beside builds and other tests that kept the load average between 90 and 200. That is one run.

**A surprise.** The planner's property test failed on the first seed that was fixed, and on one of the next twelve ([7001](bugs/7001-two-plans-alternate.md)). It had been a cause of flaky runs that nobody had seen.

**Not done.**

- The tests of resident memory do not run last. No other test shares their cores now, and at the end they would lengthen the run.
- No test compares reservations with counted allocations. The allocator counts only what is allocated, in steps of 64 KiB, and simulated nodes share one heap with their disks. A missing reservation still shows only as resident memory.
- A few tests on real processes still assert on a plan, such as that slow links get twins. They set the links or the grid so that the planner has one choice.
- Failed tests keep their folders. When many fail at once they can fill the disk, as happened here once, and every later test then fails too.
