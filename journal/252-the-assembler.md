# 252. The assembler is worth 8% of a cycle, so it stays

Status: current

**Question.** `formula/native` writes x86-64 code for a formula, in about 480 lines. Hand-written machine code from a user's
module is a risk, so it was to stay only if it is worth 5% of a whole cycle on separate machines.

It was removed in 8b19a15, and timed against the commit before. There were 18 one-core EPYC machines with AVX-512, at real load
with no faults, in the order with, without, without, with.

| | assembled | interpreted |
|---|---|---|
| a cycle, s | 21.3, 21.9 | 23.9, 23.2 |
| a node's processor time, s | 11.5, 11.4 | 12.6, 12.4 |
| of which steps, s | 7.8, 7.7 | 8.6, 8.5 |

**Choice.** It was restored in 29e1606. The interpreter then no longer had to be fast, so it lost its combined operations, its
scheduling and its shared division. It runs on ARM, for formulas with a math call, a lookup or an integer product, and for a
column in which the code stops. The assembler gained conversions between floats and integers, which a `nearby` loop needs.

**Wrong guess:** 3 to 4%. That came from the fastest step of `examples/speed`, where the interpreter lost 6 to 10%. With all
cores busy it lost 11 to 35%, probably because it issues several times more instructions, and a core's two threads compete for those
slots. Also, the dense blocks lose the most, and an iteration waits for them.

| time of a step over the assembled one's, all cores busy | 16^3 in the storm | 46^3 in the storm | calm, from memory |
|---|---|---|---|
| interpreted, with pairs of operations combined | 1.32 | 1.24 | 1.13 |
| and with all ready tasks of one operation as one instruction (0f45c9e) | 1.28 | 1.20 | 1.10 |

Cranelift is already a dependency, but its vectors have only 128 bits, so it was not tried.
