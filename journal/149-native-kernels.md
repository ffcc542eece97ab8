# 149. Native kernels would save 7% of a step, so models stay in WebAssembly

Status: replaced by 250

**Problem.** WebAssembly's vectors hold two numbers, and the module was a quarter of a step's time. Would
another way to run kernels be much faster?

**The test** was the best case for any such way: no sandbox at all. The compiler's own LLVM was compiled
for x86-64 with both vectorisers on, and loaded with `dlopen` in place of the module. It had no
safepoints, and did not confine addresses. The rest of the kernel was that of b00d896, and a checksum of
the state after seven iterations was the same. It was a throwaway patch, and is not in the history.

`cargo run --release -p stratus-kernel --example speed`, nanoseconds a cell, measured as in
[147](147-interpolating-in-the-host.md).

| | storm, 6^3 | storm, 46^3 | calm | no observations | calm, from memory |
|---|---|---|---|---|---|
| WebAssembly | 2,438 | 1,135 | 15.7 | 6.8 | 17.6 |
| native, AVX2 | 2,134 | 1,062 | 14.3 | 6.5 | 16.4 |
| native, AVX-512 | 2,139 | 1,047 | 14.2 | 6.5 | 16.4 |

**Choice.** Models stay in WebAssembly. Native code saves 5 to 12% of a step in the kernel, and about 7%
in the cases that matter. That does not pay for a second runtime, a compiler for each processor, or
trusting a user's machine code.

The gain is small for two reasons. The work that wide vectors suit, folding and now interpolating, is
already in the host. And the storm's aggregate is limited by the divider, which on this Xeon gives the
same number of quotients a cycle at any width. Replacing four divisions by one needs a fused
multiply-add and a proof about the divisor's bits, which a compiler does not have for a user's code.
