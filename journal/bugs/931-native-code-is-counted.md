# 931. A small module's native code was not counted

Status: current

Area: security and limits

**How it showed.** In an attack on [738](738-a-modules-signatures-and-its-progress.md), four modules of 2.5 kB added 15 to 23 MiB to each node, of which the pool counted 0.25.
Each had 60 functions of one signature with 1,000 parameters. One user may have 256 simulations.

**Cause.** A kernel was charged four times its module's size. Native code may take up to 24 MiB, whatever the module's size.

**Fix.** The node that checks a new model logs the size of its native code. A kernel is charged twice that, if it is more than before. So the leader's
admission and each node's pool both count it. The same four modules now count as 29 MiB.

**Test.** `test_the_native_code_of_a_small_module_is_counted`.

**Cost.** A few bytes in each definition. A model that 0.2.0 accepted keeps the old estimate.

**What held.** Modules with 99,000 active data or element segments, 2 million elements or a constant expression of 1.5 MB were refused by the compiler's limits.
[741](741-a-revoked-token-went-on-compiling.md) held too: ten forks with costly models, whose clients had hung up, ended within 0.25 s of a revocation at another node,
although the token's name was given a new token at once.
