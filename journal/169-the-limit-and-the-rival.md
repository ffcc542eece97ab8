# 169. New yardsticks: the arithmetic in C, and a rival in C and MPI

Status: current

**Problem.** A cycle on 16 nodes took 5 s, the commit floor 8 to 9 s, and the best Python peer 15 s. A
ratio to those no longer showed what was left to gain.

**Choice.** `bench/yardsticks` has the job's arithmetic on one core, and the whole job in C and MPI with
two flushed, compressed copies. The floor and the peers are removed; commit 0d2d0f4 has them.

- Both run on the run's own seed, just before the cycle. Processor time on a shared host varies by a
  quarter from one minute to the next, so a remembered figure (`--limit reuse`) is gone too.
- Both must give Stratus's bits, which the Numba kernel judges. The rival's answer is decoded from its
  last record, so a codec that lost data would fail the run.
- The judge is still the plain Numba kernel. The C is faster, but has too many tricks to be trusted.
- MPI is the Python package `mpich`, whose wheel includes `mpicc`. No system package is needed.

On a busy 32-core Xeon VM with AVX-512, `make bench` gave 15.4 processor seconds for the limit and 4.0 s
for the rival. Before they were split into readable files, the same programs took 14.4 and 3.4 to 3.7 s on
a quieter machine. We did not time the two versions side by side.
