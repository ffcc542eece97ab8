# 9503. What was taken of three shelved changes

Status: current. It amends [1950](1950-an-export-near-the-disks-rate.md).

**Exports.** Documents are made directly, and requests reuse threads. A read visits the nodes in turn.
An export of 0.1 GB (`bench.bulk`) then took the client 0.62 and 0.65 s of processor time, against 0.80 and 0.83, on four cores of a very busy Ice Lake Xeon. Reads showed no gain.
Left out: compression in the extension, the service's kept buffers and two chunks for each read. None had a gain of its own in 1950, and each costs code or memory.

**The audit's faults.** They are taken, with the rival clients. The test of experiments in CI runs without the rivals. The faults that CI does not use have not been run on this build.

**The runner of planted bugs** is taken, but has not been run on this build. Claims that a bug is caught by a test that does not exist are left out.
