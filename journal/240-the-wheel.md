# 240. One wheel for glibc 2.28, linked by zig, under the name stratus-sim

Status: current

**The problem.** Users had to compile Stratus. A wheel from `pip wheel` needs a glibc as new as its builder's: on Debian 12
`objdump -T` shows symbols up to `GLIBC_2.34`. HPC sites run Red Hat Enterprise Linux 8, which has 2.28.

| option | needs | outcome |
|---|---|---|
| build in a manylinux container | a container engine on every developer's machine | not tried |
| a static musl build | a musl toolchain; musl does not use a site's NSS modules to resolve names | not tried |
| maturin with zig as the C compiler and linker | one more package from PyPI | chosen |

With zig, the newest symbol is `GLIBC_2.28`, the node needs only glibc's own libraries, and the wheel has 14 MB. jemalloc, aws-lc
and zstd built with no changes. A first build takes about 27 minutes of CPU on an AMD EPYC VM. It has its own target
folder, because another linker would make `make setup` rebuild everything.

`make test-wheel` checks the symbols, checks that every Python dependency also has a wheel for glibc 2.28, and runs the
tutorial in a new environment whose PATH has only that environment and bash.

**Not measured.** The wheel has not been run on a glibc 2.28 system; the release workflow does that in an AlmaLinux 8
container. The workflows have been checked against their schema, but have never run. The wheel's node has not been timed
against one that gcc linked.

**The name.** `stratus` and `stratus-engine` are other projects on PyPI. `stratus-sim` was free when this was written.

**Licences.** The usual tools are cargo-deny and pip-licenses. cargo-deny would have to be compiled by every `make
licences`, and the copy on PyPI is older than Rust's 2024 edition. Neither tool writes the licence texts that a statically linked
program must carry. So one script reads `cargo metadata` and the installed Python metadata, evaluates the SPDX expressions with the
license-expression library, and writes the texts into the wheel. All 257 crates and 58 Python packages pass.

**What an empty home folder showed.**

- rustup looks for its toolchains under `$HOME`. The Makefile now falls back to those beside the `cargo` on the PATH.
- Ray 2.61 refuses to start without a token, which it looks for in the home folder. The test waited 300 s for a
  process that had exited, and then deleted its log. It now makes a token, and fails at once with the log.

**A wrong guess.** Each verb added its Python packages by a target-specific variable. But make runs `dependencies` only once,
so `make licences docs` lacked the packages of `docs`. The list now comes from all the verbs on the command line.

**The quick tier.** `make quick` took 66 s on three cores of a busy machine, with everything built.
